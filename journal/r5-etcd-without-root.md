# An etcd user that is not root

Where etcd refuses `Status`, nodes choose a member by a linearizable read, take the size from `/metrics`, and learn of a cleared alarm by a put.

## The problem

etcd 3.5.28 and 3.6.5 answer `Status` only for root (etcd-io/etcd #21466 and #21663). Three things rested on it, and each dropped the error.

- The survey never left the first member in `--catalog`, so one dead follower stopped everything.
- The room checks saw a size of 0, and took tables until etcd was full.
- A node that had seen one put refused for lack of space could never learn that the alarm was cleared. This one was found by reading.

## Options

| for | option | verdict |
| --- | --- | --- |
| all | demand root | Too much to ask of an etcd that serves others too. |
| the survey | `MemberList` | 3.5.28 refuses that too, and it does not show that a member has a leader. |
| the survey | a linearizable read | Chosen. Any role that can run a node may make it, and its header has the term. It does not name the leader, so a swap may take one more hop. |
| the size | add up our own keys | Misses etcd's history, other users' keys and the quota. |
| the size | `/metrics` | Chosen. A page costs far more than a status, so it is kept for 1 to 10 s, by how soon writes could fill the room. |
| the alarm | `Alarm` | 3.5.28 refuses it. A put works on every release, and is sent only while the node believes the catalog full. |

## Result

Three members, three nodes, 100 writes a second, one run. The longest waits after each of the two followers and then the leader was killed were 0.13, 0.04 and 1.53 s.
Before, the first death gave 503. The cases use this project's etcd 3.7 with an interceptor that refuses `Status`; the fix has not been run against 3.6.5 itself.
