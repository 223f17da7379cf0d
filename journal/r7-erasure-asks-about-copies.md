# Erasure asks before it leaves copies behind

**The problem.** At twice the deadline, a reader still got a deleted customer from a reject, and a dropped column's values from the rescue column.
[An earlier attempt](r6-values-in-rejects-and-rescued-fields.md) took those copies too, and lost values that their user wanted back. It showed that no default is right, but not that nothing can be done: the node can ask.

| option | verdict |
| --- | --- |
| Count the rejects in the delete's answer | It did already. Nobody who runs a script sees it, and the values stay. |
| Search the rejects for the filter's value, and refuse only on a hit | A reject may be CSV, Avro or broken JSON, with the value escaped or encoded. A miss would prove nothing. |
| Refuse every delete in a table that has ever had a reject | It would refuse deletes that can leave nothing behind. |
| **Refuse while the table holds a reject, until the request or the table says that copies may stay** | Chosen. The count is in the table's head, so the check costs one read of the catalog. |

**What is not asked,** and why:

- Retention. No one is there to answer, and rejects expire by the same rule.
- A delete that only names versions. It picks no value, and it is how a lost pack is given up.
- The repeat of a delete that has landed. It must get its first answer, even if a reject has come since.
- An engine's commit that adds as many rows as it removes. It may be an update, and upserts would stop at a table's first reject. So a transaction that deletes one row and inserts two is not asked either.
- The drop of a column that is older than the rescue column. Only unknown fields are rescued.

Turning the rescue column off leaves its fields in it, so a table remembers its former ones.

A delete that matches no row is asked all the same, since its customer may be in a reject alone.

**The tests** are `deleted-values-outlive-erasure-in-rejects-and-rescued-fields`, `an-engines-delete-leaves-values-in-rejects` and `TestARemovalAsksBeforeItLeavesCopiesBehind`.
