# A holder that got only small packets from the store kept its turn for ever

**How it showed.** One node lost the store's packets of over 1,400 bytes. It could not load a table's manifest, and every write to that table, through any node, got 504.

**The cause.** Only probes judged the store, and they are tiny. The holder stayed fit, and told the origins that their writes waited for the table, which kept them from taking the turn.

**The fix.** `machine/reads.go` judges the reads of dedup indexes by themselves. A node on which one takes over 2 s, or fails for any reason but a missing or damaged
object, is unfit for 10 s, so its turns move. And if every member is unfit, those that still take writes are now preferred to those that do not.

It costs no format. A turn may move without need after a very slow read, and each such node that a turn passes through holds that table up for about 2 s.

**The tests.** The script `bug-a-holder-that-gets-only-small-objects-keeps-its-turn`, `TestAReadOfNamesThatIsNotDeliveredCostsTheRolesForAWhile`,
`TestAnUnfitNodeIsPreferredToOneThatRefusesWrites`, and the case `holder-with-bad-store-link-blocks-table`.

**Attacked** by someone who did not write it: see [the attack on membership](r4-34-attack-on-membership.md). It found the same stall with a long tail in place of a manifest.
