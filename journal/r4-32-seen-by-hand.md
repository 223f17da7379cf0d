# Five small things that had no case

| how it showed | the cause | the fix, and its test |
| --- | --- | --- |
| A Parquet float16 or interval became `binary`. | The library takes a type that it does not know for plain bytes. | `load` refuses fixed bytes that are annotated. The case `load-misreads-what-parquet-only-notes`. |
| Ids that pandas had saved as a range were left out. | They are only in the footer. | `load` refuses a named range that is no column, and says how to save it. The same case. |
| Python said that a write had added nothing after a proxy's 4xx. | It took any 4xx for a node's. | The outcome is unknown, as in Go. `test_a_proxys_refusal_says_nothing_of_the_outcome`. |
| Python could not send a large body over a slow link. | One timeout covered the whole upload. | It covers each 64 KiB. `test_an_upload_may_take_longer_than_try_timeout`. |
| `turntable_rejected_rows_total` missed rejects. | A node counts what it hears has landed, and may die first. | `turntable_rejects_received` is summed from the tables' heads each epoch. The case `rejects-go-uncounted-with-their-node`. |

The cost is that three kinds of file must be saved again. A diverting repeat whose version has been trimmed [was fixed with the other repeats](r4-29-repeat-got-wrong-counts.md).
