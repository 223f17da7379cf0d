# A restore changed answers without a word

**How it showed.** A move doubled a Kafka batch and a Spark stream's rows, and forgot the number of groups. A restore revived a revoked token, undid the drop of a column in silence, and let a reader resume past what it had lost.

**The cause.** A backup lacked former names, namespaces and the number of groups, and a restore dropped the pointers that say which ids of snapshots are used. The store had no note of revocations, and that of a change came after the change and could fail. A restored table kept its generation.

**The fix.** A backup has those three, and a restore leaves a pointer for each table. A revocation is noted in the store, and retried if the store is down. A change is noted first, and refused if that fails. A table that may have lost versions gets a generation that it has never had, by an edit that changes nothing, and from then on its snapshots' ids are drawn at random.

The costs: no table can be altered while the store takes no uploads, though it can be dropped. Each revocation leaves an empty object for good. After a restore that lost writes, readers of every table must start again. The last release's `verify` reports the jump of the generation.

**The tests.** `TestAMoveLosesNothingAndAddsNoVersion`, `TestARevokedTokenStaysRevoked`, `TestAChangeThatCannotBeNotedIsRefused`, `TestWritesAfterTheBackupAreNamedAndSetAside`, and the cases `restore-forgets-…`, `a-restore-forgets-…`, `spark-stream-doubles-…`, `restore-revives-…`, `restore-silently-undoes-…` and `reader-resumes-across-…`.

**The attack.** Moves after a stop, and after a kill under load, were never refused and kept every row and every producer's name. A token that is revoked while the store is down, by a node that stops before it is back, was still revived in silence. [That revocation is no longer acknowledged](r4-30-revocation-was-not-noted.md).
