# Removals from compacted topics ran a node out of memory

**Found by** the tests of limits and of odd input. Eight expiries of 64 partitions took a node of 1 GiB past 2 GiB, again at each start. So did 40 DeleteRecords. Deletes did the same on a smaller scale.

**Cause.** A removal kept a file of tombstones open for each partition, of 3 to 10 MiB, which nothing counted. Purges took no place at all.
An expiry was also cut by rows alone, so one with about 8 GiB of keys would have passed the bound on files at every look, for good.

**Fix.** A removal takes 4 MiB, or else one of two places of 64 MiB, and [makes as many files at a time as fit](r8-one-path-for-removals.md). Steps are cut by bytes too. A node runs 16 purges, and one for each table.

| case | peak before | after |
| --- | --- | --- |
| `expiry-in-compacted-topics-runs-a-node-out-of-memory` | over 2,048 MiB, as reported | 694 MiB, of which 538 were there before |
| `delete-records-requests-exhaust-a-node` | 2,132 MiB | 363 MiB |
| `deletes-of-long-keys-exhaust-a-node` | 1,156 MiB | 758 MiB |

**Cost.** Large removals wait for each other.
