# The attack on the fixes from fresh seeds, and five more stalls

**The attack.** Someone who did not write [those fixes](r4-34-fresh-seeds.md) read each of them, and found no way to lose or double a write.
They change only when a view is proposed or a claim is sent again, and the model lets both happen at any time.
A new draw mixed slow, flapping and broken links with swaps that are held across a cut, nodes that pause as they propose a view, and the lasting faults,
under deletes, engines' commits and Kafka producers. Its 3,000 scripts broke no rule. The draw was not kept.
The sweeps of lasting faults, on 30,500 fresh scripts from seed 73000000, showed one new stall twice. It is the first below, and is older than those fixes.

No format or message changes. Each script fails without its fix under some of CI's 50 seeds, and passes 200 with it.

| how it showed | the cause | the fix, and its cost | script |
| --- | --- | --- | --- |
| Seeds 73000460 and 73000564 of `DrawFlappingLockout`: no node took a write while the faults lasted. | One member had no store and another kept pausing. The only able node did not take over, since both counted as nodes that it was cut from. | A member that answers it but counts for no side is left out of that count, as a node outside already was. | `bug-a-pausing-member-keeps-the-only-able-node-out` |
| Seed 71017323: three nodes lost their real swaps, and a healthy one never got the turn. | Each was back from its probation before the last was found out, and was the successor again. | For a minute after such an eviction a node is unfit, so it gets a role only if no node is fit. That is so even if it is cured. | `bug-three-nodes-lose-their-full-swaps-on-a-stuttering-catalog` |
| Seed 71011339: two nodes were out for two probations of 8 s. | They joined just after a cut, and were evicted for it. Their side was the larger, but a takeover waited for the probation. | Only a probation for hung commits puts a takeover off. A node whose links flap can take over sooner, if its side is the larger. | `bug-a-node-joins-beside-a-member-that-it-has-just-lost` |
| Seed 71093035: a lone member, 680 ms from its peers, evicted a joiner three times. | A peer that had not yet answered got 500 ms. | It gets three times the round trip that it reports to its nearest peer, up to 2.4 s. That figure now counts slow pongs too. So a distant joiner that dies at once is evicted later. | `bug-a-slow-lone-member-evicts-each-joiner` |
| A node that was cut off again as it took over took writes, over 5 s after its first cut. | It went by pongs from before that cut. | After a takeover it is isolated until half the view has answered afresh. That costs it a round trip and up to 100 ms. | `bug-a-node-is-cut-off-just-as-it-takes-over`, `bug-a-node-is-cut-off-a-moment-before-it-takes-over` |

**Still open.** Four or more nodes that lose only their real swaps still take too long to be found out once each, and six nodes still join one by one. Neither was tried again.
Nor were the very starved node and the two slow nodes of three. With slow links alone, each of those three is equally far from its nearest peer, which is all that nodes compare.
