# A field with a dropped column's name is rescued

Several tests demanded that such a field be discarded, which [was the fault](../r6-a-dropped-name-discarded-a-field.md). Each now demands that the rescue column has it.

- `TestRescueAndEarlierNames`, the fuzzer's model beside it, and `TestCSVIsRescuedAsStrings`. The row with both the field and the rescue column is now sent with `unknown=ignore`.
- `TestTheRescueColumnOnEveryNode` and `TestARestoreKeepsTheRescueColumnAndEarlierNames`. The second now reads the dropped names from the restored catalog, since no row shows them any more.
- P25 in the errands of details, and in the judge of the mixed histories. The judge used to accept either outcome for a dropped column's earlier names, and now demands the exact object.
- The model-based test gives its rescued field a dropped column's name at random, in place of a second field to be discarded. That changes which tables its seeds draw.
