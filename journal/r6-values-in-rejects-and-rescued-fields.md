# Values still outlive erasure in rejects and rescued fields

**Who found it.** A test of the listed limits. At twice the deadline, a reader got a deleted customer from a reject, and a dropped column's values from a reject and from the rescue column.

**The cause.** A delete's filters go by columns, which a reject lacks. A drop goes by a field's id, which a rescued field lacks.

**It is not fixed, and nothing was built.** Each way that was thought through destroys data that no one has named:

| way | harm |
| --- | --- |
| A delete also takes the rejects whose fields match its filters. | A record is a reject because its fields could not be read, so `is null`, a range or `_version` would take those that wait to be corrected. Broken JSON and framed records would still be missed. |
| A drop takes its name out of rescued fields and rejects. | To add a column with the wrong type and drop it again would destroy the rescued values that it was added for. Earlier versions would also change their values without a word. |

A sound fix needs a way for the user to ask for this. Until then, delete the rejects, and update or drop the rescue column.

**The test** is `deleted-values-outlive-erasure-in-rejects-and-rescued-fields`, which is expected to fail.
