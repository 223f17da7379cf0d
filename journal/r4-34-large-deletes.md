# Under classic turns, small deletes starved a large one

**How it showed.** A delete of 10 million scattered rows got 504 three times in a row beside twelve clients that deleted single rows (`small-deletes-starve-a-large-one`).

**The cause.** The holder keeps other deletes back for a large one, but only in its own memory. In a classic line each node is its own holder, so the next one knew nothing of it.

**The fix.** A large removal that is sent back asks for a [hold](r4-31-deletes.md), and a classic turn is kept while there is one. The cost is that the group's other writers wait
while the ids are brought up to date and uploaded again: for 1 s at most at first, and for twice as long on each later try, up to 8 s. After 2.5 s they forward their writes to that node, which lands those of other tables.

**The tests.** The case, `TestAClassicTurnIsKeptForAHoldAndNoLonger`, and the planted bug `commit-classic-turn-is-given-up-during-a-hold`.
