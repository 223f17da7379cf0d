# Deletes and drops of columns ask about copies

They are now refused while the same values may stay in rejects or rescued fields.

- `deleted-values-outlive-erasure-in-rejects-and-rescued-fields` demanded that the delete and the drop took the copies too. It now demands their refusal, with nothing changed, until it has removed the rejects and the rescue column. Its last check is the same: at twice the deadline no reader gets a value.
- Tests that delete beside rejects on purpose only add `keep_copies=true` or the table property. They are `holds-erasure-leaves-the-rejects-and-rescued-fields-that-no-one-has-deleted`, the mixed histories, the errands, the model-based test, and tests in `test/removal`, `test/kafka`, `test/keyed` and `test/readers`.

A second reading found them as strict. The case of erasure now also demands three refusals that change nothing.
