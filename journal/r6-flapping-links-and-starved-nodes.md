# The simulator's open stalls

**Who found them.** The simulator's sweeps. Three of its five open scripts are fixed, and `TestFlappingLinksAndStarvationUnderManySeeds` plays them.

| script | the cause | the fix | seeds that fail |
| --- | --- | --- | --- |
| `the-only-node-with-the-store-has-a-flapping-link` | The node without the store won the tie, and the other's probation grew beyond the link's good spells. | A node without the store loses ties. No probation is served while no member has the store. | 26 of 60, now 0 of 200 |
| `a-member-with-a-flapping-link-keeps-a-node-out` | A link that was down too briefly for a probe counted as sound. | A member's record misses a peer that it has missed twice within 10 s, unless either is short of CPU. | 40 of 60, now 0 of 200 |
| `a-very-starved-node-is-late-to-refuse` | Each step of a probe waited for a late tick. | A starved node needs no probe once most members have answered no ping of the last 3.3 s. | 6 of 60, now 0 of 200 |

**What it costs.** A node that is locked out can now displace a member whose links flap.

## What failed

**Six nodes on a slow catalog.** After a takeover the others applied to their sponsor at once, and then the sponsor also gathered them for a round trip. One straggler still needed a view of its own, and classic turns take a round trip each. Neither was kept.

| seeds that fail, of 300 | as it is | applying at once | gathering too |
| --- | --- | --- | --- |
| 560 ms | 2 | 0 | 0 |
| 600 ms | 16 | 44 | 40 |

**Many nodes that lose only their full swaps.** After one such eviction, the next stuck holder got 1 s and not 2.5. 51 of 100 seeds failed with that and without.
No bound can hold for any number of them. Only a real swap tells such a node from a healthy one, it may swap only in its turn, and each turn costs at least a swap's wait and a change of the view.

## Traced, and left

- **A catalog that is 1.3 s away** (9 of 40 seeds). In the seed that we read, the node that lost it was evicted after 7.9 s, and the others needed about six more round trips. A quicker verdict would also hit healthy nodes, whose calls can wait for six syncs.
- **Very starved nodes that stay out** (3 of 1,500 seeds). In the two that we read, a third node that is cut off from both took the view as one of them woke from a pause. They must then take it back, which by reading their gaps keep putting off.
