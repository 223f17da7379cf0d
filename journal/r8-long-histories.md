# Five histories joined the long cases

| case | changed on the way in | first runs, on a busy machine |
| --- | --- | --- |
| `holds-damage-sweep` | It now harms the deletes' markers too. | Held: 182 objects and 17,609 answers. |
| `holds-ledger-history` | Its keyed topics state the spelling of their keys. Of eleven excused kinds of finding six are left, each only while its case is expected to fail. | It found [a start that fell](r8-a-start-falls-after-a-delete.md). It held after that fix. |
| `holds-erasure-reaches-topics-and-tombstones` | Its keyed topic states the spelling of its keys. | Held. |
| `holds-large-removals-spare-newer-rows` | nothing | Held. |
| `holds-finders-history` | The options that needed a proxy or a patched build from outside the repository are gone. | Seed 1 shows the stall below, two times of two. Seed 2 held. |

## Open: an emptied catalog member can take over 5 s to vote again

Seed 1 empties a member's disk, starts it, and pauses a second member for 18 s five seconds later. All writes then waited 19 to 22 s. No answer was wrong.
In the logs, the new learner's connections to the others closed just after it started, and its first try to announce itself timed out, which takes etcd 6.5 s. The likely reason is that the leader's snapshot resets those connections.
`catchUp` asks for its promotion only after that announcement. So the catalog had two voters when one of them paused.
A likely fix is to ask for the promotion without waiting, which was not tried. The judge gives this stall a name of its own, and the case's header excuses only that.
