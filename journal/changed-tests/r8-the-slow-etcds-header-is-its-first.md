# The slow etcd's header is its first

`ce8a522f` let `slow-etcd-gets-nodes-evicted` excuse writes that were never acknowledged, and `e6f0538c` [took that back](r7-a-slow-etcds-stall-may-outlast-the-retries.md).
Its `# fails:` line is now the same as in `f1389c35`, letter for letter, and it has two more checks than then. Nothing was left to put back.

A second reading compared the two lines, and found them the same.
