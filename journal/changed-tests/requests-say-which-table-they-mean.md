# Two tests say which table they mean

Both relied on a request without a generation being taken for the name's present table, which [was the bug](../r6-repeats-in-tables-that-cannot-be-asked.md).

- `TestANodeSleepsThroughADropAndItsErasure` sent a numbered write again after its table was erased, and demanded that it land in the new one. It now sends the new table's generation, and demands the same.
  `bare-sequence-lands-again-after-erasure` demands the refusal without it.
- The model-based test read `version=` of a table whose name another had had. It now sends the generation after a 409, as it did for `after=`, and checks the same rows.

**Checked by someone who did not write the change: as strict, and both old tests were wrong.** The first demanded that one bare numbered write land in two tables. It still checks the receipt and the rows.
It no longer makes the woken node find the new table by name alone for that write; an unnamed write would keep that. The model test excuses a 409 only if the table has a namesake, and then compares the same rows.

The model-based test's producer also sent no generation, and got 409 once a namesake had been erased. It now sends the generation after that 409, and checks the same rows and receipts.
A 409 is excused only until one of its numbered writes has landed since the table got its name.

**That last change was checked by someone who did not write it: as strict about rows and receipts, and the old test was wrong.** It demanded that a bare numbered write land where it may be a repeat of one to an erased namesake.
The write is sent again only once, with the generation, and a second 409 fails. The excuse is a little wider than its reason: it asks neither whether the namesake has been erased, nor for the 409's code.
So this test would no longer notice a needless refusal of a producer's first write while the namesake can still be asked.
