# A damaged pack stopped tables that had nothing in it

**Found by** the independent test of waits.

**How it showed.** A node was killed, and one bit flipped in a pack of 16 tables. Of the other 114 tables, 14 answered 503 until a restore.

**The cause.** The name of [a pack of many tables](r5-replay-and-damage.md#a-pack-of-many-tables) had only the remainders of their ids.

**The fix.** From format 6 on the name lists the ids, in Rice's code and at most 128 characters. That holds any choice of 400 tables, or 70 of 10,000. A pack with more keeps the old tag.

**The cost.** Each record repeats its pack's name. By arithmetic the list is as long as the old tag for 16 of 400 tables, and about 55 bytes longer for 40 of 10,000.

| option that was not built | why not |
| --- | --- |
| Withhold nothing if etcd's term shows that it never restarted | A restored etcd can have the same term, and a machine that comes back from a snapshot of its memory always has. The loss would then be silent. |
| List the tables in a second object | It doubles the PUTs. |
| Use the list at format 5 | `143dcc3b` takes a pack with an unknown tag for damaged, and may be put back until `finish-upgrade`. |

**The tests.** `TestAListTagHasJustThePacksTables`, and the case `a-damaged-pack-stops-tables-that-are-not-in-it`.
