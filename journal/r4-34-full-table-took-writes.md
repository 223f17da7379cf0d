# A full table took a few writes when its holder changed

**How it showed.** On a starved machine, `TestAStuckTableIsBoundedAndTakesNoOtherDown` saw 1, 7 or 9 writes land in a full table. They landed rightly, and a tail has a quarter more room for such writes.

**The causes.** Nodes refuse a table's writes on the holder's word, and there were three ways to be without it. The counts, of about one node's eight writers, point to the first.

1. A node that had just joined took writes before the holder knew of it.
2. The word lapsed after 3 s, and a starved cluster can take longer to replace its holder.
3. A new holder withdrew the word if a load timed out, even one that it had made before it took over.

**The fixes.**

1. From format 4 on, older members tell a joiner each group's backlog. Its writes wait until one has, for 2.5 s at most.
2. Under shared turns the word lasts for 10 s. Classic turns keep 3 s, since with 10 s two of the simulator's runs took over 15 s to recover.
3. Under shared turns, only a load that is answered ends a backlog: with a short tail, or without the table, which is then unreadable. Until one is, no write could land anyway.

**The cost.** A join takes one more small message from each member for each group, of a kind that exists already. A joiner's first writes wait until a member has seen the new view.
A node that misses the end of a backlog answers 429 for up to 10 s, where it was 3 s.

**The tests.** `TestAJoinersWritesWaitUntilItHasHeardOfTheBacklogs`, `TestABacklogOutlastsAHolderThatIsSilentForSeconds` and `TestABacklogOutlastsALoadThatTimesOutUntilOneIsAnswered`.
