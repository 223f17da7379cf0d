# The lost region's clients send the nameless writes again

`a-lost-region-costs-no-write-that-is-sent-again` [left out](r7-a-lost-region-heeds-the-warning.md) the writes whose names a restore may have lost. Its HTTP writers now keep their receipts, and send those too.
Such a write may get 422 only if its receipt's version is in the gap that the restore names. If its rows had survived, they must still be there exactly once.

Nameless writes without a receipt are still left out. Those are Kafka's batches, and writes that never got an answer. The load, the lags and the seeds are as before.

A second reading found it looser in one place: a **lost** write that got that 422 could stay lost, where it used to have to land. It is now sent once more without its receipt, and must then be there once.
The writes without a receipt are sent by `a-lost-region-doubles-writes-that-have-no-receipt`, which is expected to fail only for their doubles.

Another reading found the same loosening by itself. With that mended, the case is as strict as it was.
