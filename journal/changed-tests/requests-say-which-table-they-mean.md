# Two tests say which table they mean

Both relied on a request without a generation being taken for the name's present table, which [was the bug](../r6-repeats-in-tables-that-cannot-be-asked.md).

- `TestANodeSleepsThroughADropAndItsErasure` sent a numbered write again after its table was erased, and demanded that it land in the new one. It now sends the new table's generation, and demands the same.
  `bare-sequence-lands-again-after-erasure` demands the refusal without it.
- The model-based test read `version=` of a table whose name another had had. It now sends the generation after a 409, as it did for `after=`, and checks the same rows.
