# The slow node's uploads are counted

`TestASlowNodeLosesItsRoles` in `test/faults` took the slow node for the uploader whenever both of its peers delegated nearly all their writes. They also do that when they delegate to each other, [as after a stall of the store](../r7-a-stall-of-the-store-and-the-slow-node.md).
With stalls of 200 ms the test failed although, by a trace, the slow node had not been anyone's first uploader and had stored none of their writes first.

It now reads `turntable_delegated_here_bytes_total` on each node. The slow node counts as the uploader in any half second in which its peers sent it more than they were sent themselves. Its turns are read as before, and the limits, timing, load and seed are the same.

That is stricter: it takes over half of the delegated rows, and the old rule took nine tenths of all writes. Backups of late uploads do not count, since a backup has no role.

| the product | the old test | the new test |
| --- | --- | --- |
| a slow node does not call itself unfit | not run | fails 3 of 3 subtests |
| it gives up its turns, but its peers ask it first to upload | not run | fails 2 of 3. At 200 ms it is overtaken at once, and avoided. |
| PUTs stall for 1.2 s, and no node is sidelined | passes 3 of 3, though about 120 writes went to the slow node first | fails 3 of 6 |

**Checked by someone who did not write the change, by reading:** as strict. The counter rises where a write has no other uploader at work, so it also counts a write that comes to the slow node after a refusal. A counter that stayed at 0 would fail `uploader 40ms`, which demands that the role is seen first.
Only a slow node that won nine tenths of the writes as their backup would fail the old rule and pass the new one, and a backup has no role.
