# Five tests that had been eased are strict again

[Their checks](scripts-of-lanes.md) asked for these. Seeds and loads are the same.

| test | it demanded | it demands now |
| --- | --- | --- |
| `07-joiner-with-a-low-counter` | one or two refusals for the view | Exactly one, as at first. `view-moved` counts a swap once, however often it is sent. |
| `17-a-put-hangs-through-a-handover` | the handover, after a pause of 20 ms | The same without the pause, as at first. `invite` offers again while the node has no claim. |
| `25-checkpoints-and-large-writes-are-foreseen` | three foreseen versions on a store of 5 ms | The same. `25-a-slow-lookup-costs-one-anchor` plays it at the first 25 ms, with the same deadlines. The checkpoint must be foreseen there, and one of the two writes. |
| `25-origins-agree-on-each-groups-uploader` | settled lanes after 5 and 12 s | After 4 and 10 s, which are the bounds that follow from `upload/spread.go`. Of fifty seeds, one needs over 3 s, and one over 8 s. |
| the bug `reordered` in `internal/bench` | to be caught after it was put off for 3 s | To be caught after it was put off only until a client has ended another write, which is usually one refusal. |

`TestAnEnginesFileIsNoSignOfATable` in `internal/maintain/backup` calls `listTables` as a method now, and demands the same.

Checked by someone who did not write the change: each of the five demands as much as before or more, with the same seeds and loads. `view-moved` still counts two different swaps twice, and `invite` offers again only within the same deadline. They read it, and did not run it.
