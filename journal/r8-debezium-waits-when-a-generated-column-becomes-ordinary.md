# Debezium's events waited when a generated column became an ordinary one

**Found** by the test of [the fix for names that pass to another column](r8-a-name-passed-to-another-column-inside-a-batch.md).

**The cause.** Postgres 15 logs no generated column. After `DROP EXPRESSION` its field appears in front of the later ones, which so move towards the end. That looked like a rename and a new column of the old name.
The refusal said to restart Connect. That helps only if all earlier events have landed, since the waiting batch is otherwise sent again with both shapes.

**The fix.** A field does not count as a move of later ones if its column is older than theirs, and was not in the last event.

**What is left.** A source's table that is replaced by one with another order still waits, since its events look just like a swap. The refusal now says to copy it anew.
A restart with `producer.batch.size=1` and then another without were tried, to let the earlier events land first. That failed twice of two, at different steps, for reasons that were not found.

**The tests** are `real-debezium-waits-when-a-generated-column-becomes-ordinary` and `real-debezium-waits-when-its-table-is-rebuilt-in-another-order`, which is expected to fail. **The cost** is nothing until a name moves.
