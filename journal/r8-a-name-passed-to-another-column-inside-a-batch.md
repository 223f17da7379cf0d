# A name passed to another column inside a batch of Debezium's

**Found** by reading, after the fix for [a new field in a renamed column](r8-a-new-field-took-a-renamed-column.md). A batch can have events from both sides of a migration.
It waits until the operator has renamed `price` and added a new one, and its older events then filled the new column. A swap of two names made no event wait at all, and nor did a reused name in a table with a rescue column.

**The cause.** Each event's names were looked up in the table as it is now, and nothing compared one event's fields with the next one's.

**The fix.** Postgres adds columns only at the end, so a name that moves towards the end belongs to another column. Such an event waits until that is so in the table too.
A node also remembers the columns that the earlier events of a waiting batch have fitted, and gives them those.

| option | verdict |
| --- | --- |
| Have the producer split the batch | Java's splits by size, and makes the same batch again. |
| Refuse such a batch for good | It would stop most busy sources at a migration that is sound. |
| Work the old column out from the two schemas | A rename, and a drop with an addition, can look alike. |
| **Remember what had fitted** | Chosen. It is exact, but lives in one node's memory. |

**The tests** are `TestEventsOnBothSidesOfAMigrationGetTheirOwnColumnsInOneBatch`, `TestEventsWaitWhenTheSourceSwapsTwoNamesButNotWhenTheyAreRepeated` and `real-debezium-holds-through-random-migrations`.

**What is left.** A node that is new to the producer knows no earlier event. Events that Connect repeats from before such a migration go by the new names. A last column that is dropped and added again leaves no trace.

**The cost** is one sorting of the fields for each batch, within the same 16 MiB of memory.
