# Slow nodes, hung swaps, lost packets and a lack of CPU

**Problem.** A holder whose packets were 200 ms late kept its turn for ever. One whose swaps hung cost 2.5 s, and one that lost a tenth of its packets 1.1 to 3.8 s.
A flood could evict a live node. And half of the first 26 rules that we took out of `member` were missed by the simulator's scripts and 200 of its seeds.

## A slow node

| option | why, or why not |
| --- | --- |
| A fixed limit on round trips | A network or a catalog that is slow for all would make every node slow. |
| Each origin judges its holder by its writes' waits | A long queue looks the same, and origins would disagree. |
| **A node compares its own round trips with those that its peers' probes report** | Chosen. It needs no new message, and one node decides. |

It compares its nearest peer, and its heartbeat. With two nodes only the heartbeat can tell them apart, so a slow link between them moves nothing.
On three real nodes a holder that was 60 or 200 ms late, and an uploader 40 ms away, last had a role after 2.6 s.

- We first compared any two heartbeats. A busy holder's are writes and an idle node's are reads, so slow disks would have sent the turn round the cluster.
- We first left a slow node's own writes with the uploader. Their p99 took that of twelve nodes to 71 ms, against the 70 that [a test had once demanded](2-changed-tests.md).
  Without a budget it now uploads them itself, and the p99 is 37 ms. With a budget they still pay for the distance.
- Waiting for a CPU is left out, because a role causes it. So a node that is starved by another program keeps its roles. Nor does a node lose them for lost packets.

## A slow node on a busy machine

With 24 busy loops on its three cores, `slow-roles` never found the node that was 40 ms late. There a round trip took about 20 ms between any two nodes, and ticks were 5 ms late.
So the late node's 60 ms, less three times its lag, had to exceed twice 20 ms and 20 more, at every tick for 2 s. We had blamed only the allowance, but the factor of two hid more.

Now a round trip is the quicker of the last two, the factor is 1.5, and the allowance on a ping is half the lag in place of three times. A quick round trip takes back only its own time, so being late for 1.8 s in every 2.5 s counts too.

| option | result |
| --- | --- |
| The least round trip of the last 2 s | Not built: it never sees a node that is late for 1.8 s at a time. |
| A factor of 2, 1.5 or 1, replayed on one run's round trips | The late node is slow after about 5.1, 2.4 and 2.2 s. Healthy nodes get 30, 40 and 60% of the way there. |
| No allowance on a ping below 25 ms of lag | A holder that waits up to 50 ms for a CPU is called slow under 2 seeds of 40. |
| An allowance of the whole lag | Where all wait up to 20 ms, an uploader 40 ms away keeps its role for over 5 s under 12 seeds of 60. |
| **Half the lag** | Chosen. No such holder is called slow under 40 seeds. A node 40 ms away is still left too late in 1 run of 80; before, it was in 20 of 20. |

That remainder came from counting the allowance twice: a lag that the peers share is in their round trips too. Now only the lag above a peer's is allowed for,
and a node's figure is averaged over three ticks. In the first three columns one node is 40 ms away, and is not yet slow after 4 s.

| runs that go wrong, of 1,000 | 5 nodes that wait up to 20 ms | 3 such nodes | 5 that wait up to 30 ms | none is far, but one of 3 that wait up to 40 ms is called slow (of 2,000) |
| --- | --- | --- | --- | --- |
| before | 9 | 235 | 378 | 0 |
| averaging alone | 3 | 223 | 395 | not run |
| the smaller allowance alone | 0 | 50 | 30 | 3 |
| **both** | 0 | 38 | 21 | 0 |

So near the limit the verdict can still be late. A holder that alone waits up to 40 or 50 ms is wrongly called slow in about one run of 1,000, as before.

## Hung swaps

A holder whose swap has waited a tick sends a trial swap, and reports that trial's wait as it does a heartbeat's. The quick verdict on a node without the catalog then applies: 805 ms in `TestStalls`, in place of 2,457.

A holder whose swaps hang while its trials pass still cost 2.5 s, and one lost swap 2 s. We built a resend of any swap that a trial has overtaken, which gave 707 and 256 ms.
But two scripts demand that a held swap stay unanswered for longer than that, and a third that late replies cause no refusal, so it was left out at first. [It came later](r3-2-stalls.md).

With twelve of 24 nodes hanging on a catalog 500 ms away, classic turns took over 15 s under many seeds. Each change of the view has the swap in flight refused, and there was one for each eviction and each return.
Peers that hang together are now evicted together, and leave time for a swap between their joins. Of 60 seeds each, two such scripts failed under 16 and 8 before, and 1 and 0 after. **That one is not fixed.**

## Lost packets

The stall was TCP's, which waits 200 ms to resend and doubles that each time. Links between nodes, and both ends of those to the bundled catalog, now wait 50 ms (from Linux 6.15) and do not double it.

| `TestCutSomePackets`, shared turns, a busy machine | longest stall of others, in ms |
| --- | --- |
| before | 1,117; 1,399; 1,938; 3,777 |
| the nodes' ends only, as with your own etcd | 701; 752; 835; 840; 844; 1,157 |
| both ends | 352; 380; 381; 451; 480; 558; 788; 793; 877; 955 |

## A lack of CPU

Ticks, pongs and heartbeats used to wait for the write service's queue, and no longer do. Each node reports how late its ticks are on average. Above 25 ms, three times the excess is added to what it is allowed
and what it allows. It gets no quick verdict on the catalog, and waits up to 0.8 s longer for a heartbeat. On a machine with CPU to spare nothing changes: a paused holder costs 568 ms, as before.

Our first version only lengthened the quick verdict on the catalog, and still evicted a starved holder under 6 seeds of 50. The gain is shown only in the simulator (`16-a-starved-*`).
Two floods of real nodes, one of them on a single core, evicted no one and made no one slow, but the old build evicted no one in them either.

## Every rule has a test

`rules_test.go` plays one machine against scripted peers, a case for each rule, and `test/planted/member-*.patch` takes each rule out. One condition was deleted: that a peer which has lost the catalog is still heard, which its pong has just shown.
