# A case fills the catalog up before it takes it for full

`ended-tokens-of-arrays-fill-the-catalog` made arrays for 42 s, and demanded that exactly the next one be refused. In one of four runs it was not, before any token had expired.
The likely cause is that etcd frees a little room with each compaction, as the case's own loop expects.

It now goes on until an array is refused, and demands that there has been a 403. What it expects once the tokens have expired is unchanged.
