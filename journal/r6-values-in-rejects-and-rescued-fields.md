# Values outlive erasure in rejects and rescued fields

**Who found it.** A test of the listed limits. At twice the deadline, a reader got a deleted customer from a reject, and a dropped column's values from a reject and from the rescue column.

**The cause.** A delete's filters go by columns, which a reject lacks. A drop goes by a field's id, which a rescued field lacks.

## The attempt

A fix of about 100 lines was built, in its most careful form:

- A delete of rows also deleted each reject whose readable JSON fields proved all its filters. A missing or unreadable field matched nothing.
- Each rewrite of a file took the names of dropped columns out of the rescue column and out of rejects' records.

With it, `deleted-values-outlive-erasure-in-rejects-and-rescued-fields` held. A second case then played an ordinary repair. A user adds `phone` as a `long`, sees `+44 …` become rejects,
drops the column, deletes a row whose correction is among the rejects, adds the column as a `string`, and resends the rejects.

| build | the first case | acknowledged phone numbers left in the second, of three |
| --- | --- | --- |
| as it is | fails | 3 |
| the attempt | holds | 0 |

Each half lost data by itself. The delete took the correction. The drop took the rescued number and the other reject's, which then landed as a row with a null. The attempt was taken out again.
It had also left out CSV, Avro, Protobuf, broken JSON, the excerpts in rejects' errors and engines' deletes, which have no filters, and it made two versions of one delete.

## Why no fix can be right

Up to the erasure, both cases send the same kinds of request in the same order: a rescued field, an added column, rows and rejects that have it, a delete that a reject's field matches, and the drop.
In the first, the user wants the values gone. In the second, the user wants them back, as the manual has always said that they can be. They differ only in what the user does after the deadline, which no node can know.
To spare only the rejects that the dropped column itself caused would not save the rescued value, which is alike in both.

So a default must fail one of them. A kept value can still be removed, and an erased one can't be brought back, so the default stays: nothing leaves that no request has named.

## What a user can do

Delete the rejects, and update or drop the rescue column. `TestAValueThatIsEverywhereLeavesEveryDiskHoweverItIsRemoved` shows that deleting and dropping them leaves no byte.

**The tests** are the first case, which is expected to fail, and `holds-erasure-leaves-the-rejects-and-rescued-fields-that-no-one-has-deleted`.
