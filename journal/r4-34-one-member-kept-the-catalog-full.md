# One member's fault kept a full catalog full

**How it showed.** A tester found three ways, with three members and a catalog in which room had been made again. No data was lost.

| the member | what happened | the fix | the long case |
| --- | --- | --- | --- |
| is cut off from the others, but not from the nodes | It never heard of the room, and every node believed its size. All refused writes. | A member that has no leader counts as away. | `full-catalog-waits-for-a-cut-off-member` |
| freezes while it is defragmented | The node that had asked waited five minutes for the answer, and refused writes meanwhile. | The node gives up once the member has failed to take three connections in a row. | `member-freezes-while-it-is-defragmented` |
| has no disk room for the copy that a defragmentation makes | The error ends each try, and all nodes refuse writes. | **None.** Passing it over would probably not do, since its file is still over the quota and it would raise the alarm again. That was not tried. | `full-catalog-waits-for-a-member-with-a-full-disk`, which is expected to fail, and does not always |

**The cost** is one more connection a second to a member while it is defragmented.
