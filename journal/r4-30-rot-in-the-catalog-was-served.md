# A flipped bit in a catalog member's database was served

**How it showed.** `{"id":1,"debit":5}` was written, one bit flipped on one member of three, and a read returned 200 `{"id":1,"eebit":5}` (`rot-in-one-catalog-member-is-served`).

**The cause.** etcd checksums its log, but not its database, and nothing compared the members.

**The fix.** Each member takes a checksum of every new record within 50 ms, over its key, value and revisions (`sums.go`). It checks the whole database at each start
and every few seconds, and every record in an answer (`audit.go`). Before serving, it compares etcd's hash with the other members' (`compare.go`), which covers copies and
the disks of earlier releases. A damaged member of several sets its disk aside and copies; an only member stops.
A checksum inside each value would have needed a new format, and would have missed a damaged key, which just vanishes from a read.

*Cost.* A CRC for each record written and sent, at most 2% of a core for audits, 8 bytes on disk and about 20 in memory for each record, and a read of the whole database at each start.
The other members pause their writes while they hash theirs. An only member with one damaged record serves nothing until an operator acts.
The file `member/sums` is new, and earlier releases ignore it. The cluster's format is not involved.

*What is left.* An etcd of your own has none of this. Between two audits, a transaction's comparison or a read of keys alone can meet a damaged record unchecked.
etcd's own bookkeeping in the database, such as the list of members, has no checksums.

**What went wrong.** The first audit demanded that records be in order. A running etcd can list its newest records twice, so sound members called themselves damaged.
Now a failed audit only restarts the member, and the check of the files at rest decides.

**The tests.** `TestARunningMemberNeverServesRot`, `TestADamagedMemberIsCopiedAgainAndItsDiskKept`, `TestAnOnlyMemberLeavesADamagedDiskAlone`, `TestCompactionIsNotTakenForDamage`,
those in `sums_test.go`, and the planted bugs `members-sums-unread`, `members-answers-unscreened`, `members-no-audit` and `members-never-compare`.

**The attack.** An only member served a database from which a record had vanished whole. Starts and audits now also demand every summed record that no compaction can have removed,
which costs one more pass over the sums (the rows `no record` and `no old record` of `TestAnOnlyMemberLeavesADamagedDiskAlone`). That leaves out the newest record, and old ones for a few seconds after a compaction.
Hundreds of kills, pauses and copies under load, with one, three and five members, raised no false alarm. Neither did an earlier database or earlier sums, as a power cut may leave them.
