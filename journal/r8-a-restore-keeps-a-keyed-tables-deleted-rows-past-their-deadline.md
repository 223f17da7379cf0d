# A restore kept a keyed table's deleted rows past their deadline

**Found by** the test of [the fix that halved a keyed table's periods](r8-a-tombstone-outlasts-its-rows.md). With a deadline of 130 s and a restore after 85 s, 7 of 12 tables still showed a deleted row after 130 s of running. The previous release held.

**Cause.** A restore or a change of settings begins the wait anew. That is now two periods, after up to two and a half: over eight days with the default of seven.

| option | verdict |
| --- | --- |
| Wait one period, as before | Rows would fade and be erased at one moment, which was the first bug. And it still makes three and a half. |
| **Count from the list's first removal, as without a restore** | Chosen. |

**Fix.** A keyed table's past eras are divided into halves like the present, so that their lists are not merged, and a list is due five halves after its first removal.
A list from longer periods spans more than that assumes. So erasure also wants a period of epochs since its last removal, or since the era's end if that record can't be read.

**Tests.** `a-restore-keeps-a-keyed-tables-deleted-rows-past-their-deadline`, `TestARestoreNeitherDelaysNorHurriesAKeyedTablesErasure`.

**Cost.** After `--erase-within` is shortened, rows that were replaced before can fade at once, since a fetch reads no such record. They are not erased early.
