# The catalog lists its nodes' addresses for the main store

A node took a peer's note in a moved pack store for a rehearsal's, and refused to start, because an address was all that it could compare.

The case is `a-node-is-refused-beside-a-pack-store-that-has-moved`.

| option | why, or why not |
| --- | --- |
| Ask the noted address whether it has the recorded marker | This node may be unable to reach it. |
| Accept a note that a store at its listed address has too | It fails once all three have moved. |
| Put the new address into the catalog's list | Nodes may have different addresses for a pack store too, and would keep changing it. |
| **Each node records its address under `main-stores/` in the catalog** | Chosen. A restore drops those settings, and every rehearsal begins with a restore. So a rehearsal's node still refuses the real pack stores. |

Nodes of earlier releases record nothing, so their notes are refused as before.
