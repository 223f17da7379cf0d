# A catalog member voted with files that had been rolled back in place

**How it showed.** Two of three members committed five writes and crashed. One came back with older files copied over its own,
and elected a leader with the third. The catalog had 2 of 7 acknowledged writes (`catalog-member-votes-with-files-rolled-back`).

**The cause.** A disk was trusted if the machine had not rebooted and its top directory looked the same. Overwriting files changes neither.

**The fix.** Nothing on a disk can show that the disk went back, so the evidence is kept in memory. Every 5 ms a member notes the last record
of its log in a file in `/dev/shm`, and a restart is trusted only if the log still reaches that record (`witness.go`). We did not doubt every restart,
because then two members that crashed could not go on while the third is down.

A member in doubt also no longer leaves the catalog if its disk is usable. It has the others change their leader and commit an entry without it,
after which nothing that it forgot matters, and resumes (`return.go` has the argument).

*Cost.* 200 small reads a second. Each reboot of a member causes one change of leader, where it used to cause a copy of the database.
A restart without the file counts as a reboot: the first after an upgrade, and one in a new container.

*What is left.* etcd has no hook between writing its log and confirming it, so the note trails the log. A copy taken after the last note,
about 5 ms before a crash, and later put back in place without a reboot, passes for current. It loses a write only if one was confirmed in
those milliseconds, the third member lacks it, and the leader is down too.

**The tests.** `TestAMemberRolledBackInPlaceDoesNotVote`, `TestAMemberInDoubtReturnsWithoutLeaving`, and the planted bugs `members-no-witness` and `members-same-term`.

**The attack.** One, three and five members were killed, killed again as they started, paused and copied under load, singly and together. The catalog came back by itself each time, with every write.
