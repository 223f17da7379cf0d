# A very late repeat can be called a duplicate, and still land

**Who found it.** A review of the guarantees, which allowed it. No test on real processes has shown it.

**What it takes.** A key is repeated some 40 minutes or more after its write, and the table still knows it. The holder calls it a duplicate, and remembers only in memory that it has passed its convoy.
Within three epochs the turn moves, a checkpoint lands outside the lane and forgets the key, and all nodes crash. The replay then lands the repeat.
`TestAVeryLateRepeatIsExpectedToBeReplayedAfterItWasCalledADuplicate` shows both halves on the judge.

| option | result |
| --- | --- |
| Answer 504 `key_forgotten`, as for another body | Built, in two lines, and tried on one node with epochs of 200 ms. A repeat on a table at rest was a duplicate for 35 s and got 504 at 40 s, where it is still a duplicate without the change. Its rows are in a pack either way, so the double is no rarer. Every depot that comes back after a long outage would be told "unknown" of a write that is known to be there. Undone. |
| Forget a key in two steps, twelve epochs apart, and answer 504 between them | Worked out, not built. A table with few writes gets its second checkpoint only after another write. A job that takes turns between two keys would then get 504 for ever, and it works today. |
| Checkpoint resting tables when their keys lapse | Every late repeat on such a table would double its rows, with no fault at all. |

Each cure harms more writes than the bug does. It is now a known issue, and no longer a term of the promise.
