# A client took an earlier call's landing for its own, and lost a write

**How it showed.** A table was dropped and created again, and a producer started again at 1 with the same rows, through the same client. One answer was lost.
The call's outcome was unknown, its repeat was told "duplicate", and the new table stayed empty.

**The cause.** The client had kept the old table's generation, and put it into the error. The repeat trusted it, and the old table knew that name and body from the first run.

**The fix.** With a generation, both clients keep the newest version in their receipts. A landing in that version or before is from an earlier call, so the write goes on to the new table.
The error's generation carries that version, as in `5.0@17`. It costs no request.

If the earlier call was another client's, and later than this one's last receipt, the two still cannot be told apart. The call's outcome is then unknown, and its repeat says `Former`.

**The tests.** `TestAProducerThatStartsAgainLosesNoRowsToALostAnswer`, `TestARepeatWithAKeptGenerationIsFoundInTheFormerTable`, and their twins in python/tests/test_repeats.py.

`test_the_repeat_of_that_unknown_outcome_lands_in_the_new_table` shows what is left, and is expected to fail.
