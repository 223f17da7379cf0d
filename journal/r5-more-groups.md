# More groups under load

**Problem.** [Only a restore](r3-4-groups.md) changed the number of groups, so an operator had to know the load beforehand, or stop the cluster.

| option | verdict |
| --- | --- |
| Fence every member, so that all join again with the new number | Not built. It needs no new rule, but every write in flight gets an error, and so does every write until its node has joined. |
| One transaction gives each new group a copy of an old head | Not built. It must compare heads that move a hundred times a second, or else take every turn first. And it allows only multiples. |
| A map from tables to groups | Not built. It could give a hot table a group of its own, but every node, replay and restore would need the map. |
| **The view has the number** | Every swap already names its view, so none by the old number lands afterwards. The change touches no head, root or record. |

## What else had to hold

A table's former group stands still while the table goes on. Each rule that took "the head has not moved" for "the table has not changed" needed a look.

| danger | rule | test |
| --- | --- | --- |
| A holder that has not heard of the change checks its copy against the old head, and refuses a write that has landed. | A load brings the number, and counts only if that is the node's own. A swap that is refused for its view is no check. | `TestAHolderThatHasNotHeardOfMoreGroupsRefusesNothing` |
| From 4 to 5 to 8, table 8 leaves group 0 and returns. A node may skip the view in between. | Every copy is loaded again, from the version that it has. | `TestATableThatSeemsToStayInItsGroupIsLoadedAgain` |
| The new group's tickets are below the table's last. | A holder outbids the tickets of the tables that it loads, and a replay those of all heads. | the planted bug `TicketOfNewGroup` |
| A table has convoys in two open lanes, and a replay follows the wrong one. | The change ends every lane, and none is opened by the old number. | `TestMoreGroupsEndEveryLaneAndNoneIsOpenedByTheOldNumber` |
| A repeat is answered with the stamp of the new group's last swap, which is older than its landing. | The change counts as a swap, and a load reports it as seen. | the same |
| A claim or a forward overtakes the view, is dropped, and costs 500 ms. | A message names its sender's number, and waits for that view. | |

`TestSeedsWithMoreGroups` raises the number among the simulator's faults and rollbacks. On real processes there are
`TestGroupsAreRaisedUnderLoadBesideAKillAPauseAndALostCatalog`, and the mixed history of replays with `MORE_GROUPS=1`, which CI does not play. Its one run held. The model in `spec/` does not have the change.

## What failed

- **A restore stored the raised number as the one that the cluster began with,** and then refused every node. The test on real processes found that.
- **A fenced incarnation took no more views,** so after a change none of its loads counted, and its writes waited 20 s for their answers. Five of 1,250 seeds showed that.
- **A swap that was refused before the change, and answered after it,** put the writes of a table that had left back into the queue. Only a refusal for the view had dropped them. Two seeds showed that.
- **The sweep's calm scripts expect that no swap is refused,** and one seed in 300 had a swap in flight at the change. Any new view refuses that. This sweep alone now expects none to be refused for another reason.
  Someone who did not write that found it **looser than it need be,** since it allowed any number of refusals for the view, even in a script with no raise. The sweep now allows one for each group at each raise. All 59 calm scripts of 2,500 seeds keep to that.

`--groups` stays the number that the cluster began with, so no node's flags have to change.
