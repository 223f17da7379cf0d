# The stages of the wait

## The problem

`turntable_write_stage_seconds` told only the upload from the commit. When [the peak day drifted](r5-peak-day-hour.md), nobody could say whether a commit waited for its table's earlier convoys, for the store or for the catalog, or whether the machine was to blame.

## The options

| | |
| --- | --- |
| Observe Prometheus's histograms inside the state machines | They would no longer be pure, and a convoy of 500 writes would take 2,000 atomic additions, or need sampling. |
| Send each write's times back to its origin | That would show where the slowest writes in particular waited. But it adds bytes to every answer, and traffic is the largest part of the bill. |
| **Each machine counts in plain numbers** | The times come with its events. A convoy costs one addition for each stage, and the driver copies the counts at each tick. |

Only the last was built, and its cost was not measured apart. The stages' means add up: at 25,000 writes a second they left 2.7 of 85.2 ms for the messages that no node times. Their percentiles do not add up.

## What to distrust

- **`relay` compares two nodes' clocks.** On separate machines it has been 60 ms off. The line for messages is then off by as much the other way.
- **`collector` is an estimate.** Go does not say how long a collection marked, so that is its marking threads' time over a quarter of the cores. Go rounds their number by up to 30%. A collection runs beside the writes, and is no part of the sum.
- **A write that two uploaders store counts twice** in `pack` and `put`.
- **Loading a table counts as the wait for the next swap.**
