# A lag or an end went by a topic's former table

**Found by** the independent tests of clients and of the record. For up to 5 s after a topic's move, other nodes showed a lag of 0. And for a second after an evolving topic had left a missing table, they called its partitions empty.

**The cause.** Both went by the node's copy of the topics. A fetch relies on the generation that a move raises, and a missing table has none.

**The fix.** The list of groups reads the topics first. So does a request for records or offsets, once, if no table has answered for one of its topics.

**The tests** are `a-lag-stays-at-0-after-its-topic-has-moved` and `a-fetch-is-stale-after-a-topic-leaves-a-missing-table`.

**The cost** is one comparison in the catalog for such a request, which a node's requests share.
