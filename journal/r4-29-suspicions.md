# Suspicions that a write lands twice, not at all, or late

These came from reading the code at `08d015a`, and had no test. Four were still true, and are fixed. The Python client's two are also in [another list](r4-32-seen-by-hand.md).

| suspicion | what we found | test |
| --- | --- | --- |
| The Python client takes a proxy's 4xx for "added nothing". | **True.** A proxy may give up, with 408 or 499, after the write has landed, and a caller who sent it anew doubled it. Only a node's answer now counts as a refusal, as in Go. So a proxy's 403 or 413 is `OutcomeUnknown` too. | `test_a_proxys_refusal_says_nothing_of_the_outcome` |
| Its `try_timeout` covers a whole upload, so a slow link never lands a large write. | **True.** The body now goes out in pieces of 64 KiB, each with that timeout. | `test_an_upload_may_take_longer_than_try_timeout` |
| A holder whose clock is behind blocks every expiry. | **True.** With one clock of three a day behind, 5 of 16 tables still had rows a minute after they were due. Since [a majority of clocks decides](r4-29-one-clock-expired-young-rows.md), the holder's adds nothing, so from format 4 on it is not asked. With two members, one slow clock still holds expiry back. | `TestAHoldersSlowClockHoldsNoExpiryUp` |
| A repeated delete whose search outlasts its key removes newer rows. | It can't any more. A delete [carries the epoch in which it began](r4-29-repeat-outlived-its-key.md). It is refused if a search sees the table over 48 epochs later, and by the holder if its key may be forgotten. | `TestADeleteWhoseSearchMayHaveOutlastedItsKeyIsRefused`, `TestRulings` |
| A diverting repeat whose version was trimmed gets its new parse's counts. | It can't any more. If the table has ever had a reject, or the repeat has one, the answer says [`"uncounted"`](r4-29-repeat-got-wrong-counts.md). Otherwise every row fitted both times. | the case `repeat-is-told-zero-rows`, which takes the same branch |
| `turntable_rejected_rows_total` misses a write whose first answer was lost. | **True** if the node itself never learned of the landing, but not if only the client did not. No counter in a node's memory could be exact, so the pages now name `turntable_rejects_received`, which comes from the tables. | the case `rejects-go-uncounted-with-their-node` |

The same lists had other suspicions, which are not about a write's landing. A crash loop, two back-offs and a long tail on a sluggish catalog concern promise 4.
A list of removed rows over 2 GiB concerns deletes at scale, and expired rows that a new follower is sent for 5 s concern readers.
