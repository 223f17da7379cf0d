# The model follows the new write path

The model lacked trial swaps and Kafka's streams, described a holder that no longer exists, and had lost two searches that outgrew 8 GB.
[Its page](../spec/README.md) describes the result.

## The two searches

| means | effect | kept |
| --- | --- | --- |
| More memory alone | A state takes 184 bytes, so the 265 million states at which `DISSENTERS=1 EVICTIONS=1` was stopped would take 49 GB. | Up to 20 GB. |
| spin's `COLLAPSE` | Not tried. It shares the parts of a state by process, and nearly all of ours is global. | No. |
| Hash compaction | It may miss states. | No; removed. |
| Clearing what can never be read again | `EXTRA_CLAIMS=1 EVICTIONS=1 WRITERS=6` went from 111 million states to 86 million (16 GB), and runs as it first did. `group.pml` shrank five to eleven times. | Everywhere. |
| Acknowledgments that arrive at once | 179,000 states became 119,000. We had guessed a factor of five. | In one search. |
| One search for each victim | 3.7 million, 1.2 million, and more than 144 million. | In one search. |
| Stopping a victim that no one hears any more | That last part finishes, at 49.8 million. | In that part. |

## What it found

`stream.pml` found two faults when a producer's epoch goes more than half way round; the model's page has both. In the model the first goes away if every batch
that begins a generation of a known stream is asked for again, and not only one whose generation seems over. That was not searched together with a name that passes on.
