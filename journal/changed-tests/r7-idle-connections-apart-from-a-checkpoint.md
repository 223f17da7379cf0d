# Idle connections are measured apart from a checkpoint

`TestIdleTLSConnectionsTakeLittleAndResumeOnAnyNode` divides the growth of a node's heap and stacks by 10,000 connections, and allows 10 KiB. Each connection writes rows, and it took one look before and one after.
Heap profiles showed that a look may catch those rows' checkpoint, with its vectors and zstd's encoders. That added up to 17 MiB, and 18 in the second look would fail the test. In the first look it hides as much.

Each figure is now the least of ten looks in 3 s. The limit and the load are the same, and what a connection keeps is in every look. On a crowded machine the result was 7.1 to 9.2 KiB in 19 runs before, and 8.3 to 8.5 in 12 after.

A second reader found it as strict as before for all that the manual promises.
