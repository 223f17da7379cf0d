# The attack on the fixes for takeovers and long tails

Someone who had not written them attacked the fixes for [joins and takeovers](r4-34-joins-and-takeovers.md), [writes that outlast their packs](r4-34-full-tail-outlasted-its-writes-epoch.md)
and [full tables](r4-34-full-table-took-writes.md). No write was lost or doubled, and none landed after it was told "not written". Three stalls were new since `2ad277b8`. No format or message changes.

| how it showed | the cause | the fix, and its cost | test |
| --- | --- | --- | --- |
| Two nodes of three hung and were cured, and the third then could not read manifests. Writes waited over 15 s in 20 seeds of 20, and in none on `2ad277b8`. | A node that had hung was unfit for a minute. With every node unfit, no one took the turn from the one whose trouble was real. | Such a node counts as fit while no peer is, and for 2 s more. If it still hangs, it is then found out again by holding the turn. | `bug-cured-nodes-leave-the-turn-to-an-unfit-one` |
| By reading: a joiner could refuse a table's writes until 20 s after its backlog had ended. | A member that had missed the end briefed it, and its 10 s began anew. | Word that has not been repeated for 2.5 s is not passed on. While a holder is silent for that long, a joiner's writes wait 2.5 s and may then enter a full table's spare room. | `TestAnOldWordOfABacklogIsNotPassedOn` |
| Seed 74001076 of `TestSeedsWithLateRequests`: a healthy cluster answered 429 for 10 s. | Under classic turns only its lapse ends a backlog. | Its author had meanwhile gone back to 3 s there. | `TestUnderClassicTurnsABacklogLapsesSoon` |

## What was played

| draw | seeds | failed |
| --- | --- | --- |
| Every `TestSeeds…` sweep | `-seeds 1500` from 74000000 | 1, above |
| Format 4 under deletes, Kafka producers and late requests, mostly with jumps of up to 22 epochs among the faults. Writes were uploaded again 6,719 times. | 1,200 from 74100000 | 0 |
| Nodes that have hung and are cured, then lasting faults | 500 from 74200000 | 0 |
| A flapping link beside a lost store and a broken link | 1,000 from 74200000 | 8, the same as on `2ad277b8` |
| The six sweeps of lasting faults, and every written script, with these fixes | `-seeds 4000` from 74000000 | 0 |

The three new draws were not kept. Of the kept sweeps, only `TestSeedsWithStamps` plays format 4, and so the new uploads and the briefing.

Reading found nothing in the rest. A takeover waits only for members that had just been linked to its node, so not for ever. A view of one or two is never outnumbered, so a lone node does not stay isolated.
A node outside can make members ping, but only their own silence evicts. A false `Pace.Peer` buys at most 2.4 s.

## Still open

Both are older than these fixes, and no fix was tried. Their scripts are in `test/sim/testdata/open`.

- `the-only-node-with-the-store-has-a-flapping-link`: a takeover needs 2.2 s of lock-out in one piece, and a probation up to 8 s without one. A link that flaps faster allows neither.
- `a-member-with-a-flapping-link-keeps-a-node-out`: a member reports a link as missing only once it probes, after 1.1 s of silence. One that is down for less counts for the view, and the other nodes write.
