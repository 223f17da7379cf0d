# How long a shared turn lasts

**Problem.** When its turn's time is up, a holder claims a fresh ticket: 94 messages at 48 nodes, for each table that is being written. That is also the only moment at which an overburdened holder
[invites another node](3-shared-turns.md#turns-piling-up). A short turn costs messages, and a long one leaves a bad spread of tables in place.

Commit `02bbaab`, `TURNTABLE_TURN_LENGTH=… turntable bench --nodes 48 --cloud`, on an otherwise idle 32-core virtual machine. Three alternating runs each, of 10 s after 3 s of warm-up;
the default ran for 15 s after 5, so that its renewals show. Times are in ms.

| | 1 s | **10 s** | 60 s |
| --- | --- | --- | --- |
| peer messages a write (target: 8) | 10.1, 10.0, 10.1 | 3.5, 3.5, 3.4 | 2.3, 2.3, 2.3 |
| hottest table, p50 | 40, 45, 40 | 40, 41, 39 | 40, 40, 38 |
| hottest table, p99 | 76, 89, 77 | 77, 78, 75 | 76, 78, 75 |
| cold half, p99 | 83, 100, 82 | 81, 79, 80 | 84, 79, 78 |
| the nodes' CPU a write (target: 2) | 1.99, 2.17, 1.96 | 1.57, 1.55, 1.47 | 1.41, 1.38, 1.27 |

A turn lasts from a half to one and a half times the setting, so no 60 s turn ended in these runs. That column is the cost with no renewals at all; by arithmetic a long run would add 0.2 messages.

**The length does not show in the wait**, because the holder swaps under its old ticket until the new one is acknowledged. Nor is it a matter of fairness: everyone's files go into the next swap whoever holds the turn,
and any claim ends a turn at once. A dead holder is noticed by [liveness](1-liveness.md), not by its time running out.

**Decision: 10 s.** One second misses the target for messages and uses up the one for CPU. Sixty would save about one message and a tenth of the CPU, but turns that had piled up on one node would stay there for 30 to 90 s in place of 5 to 15.
That cost is reasoned, not measured. Renewals grow with nodes times busy tables, so [a much larger cluster](6-thousand-nodes.md) should raise `--turn-length`.
