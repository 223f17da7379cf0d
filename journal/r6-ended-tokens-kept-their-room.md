# One lasting token held its whole array's room

**Who found it.** The independent test of known stalls. With under 90 tokens left, the catalog still refused new tables.

**The cause.** An array's tokens share one record, which went only with the last of them.

**The fix.** Once half of an array has ended, and at least 16 tokens, the sweep writes the record again without those, and tells the nodes to read it. The others keep their indexes, which are part of their secrets. That needs format 6. The record keeps its key, since a node with an old copy would otherwise take a live token for revoked.

**The tests** are `ended-tokens-of-arrays-fill-the-catalog`, `TestAShrunkBatchKeepsJustItsLastingTokensOnEveryNode` and `TestNoBatchShrinksWhileAnEarlierReleaseMayReadIt`.

**What it costs, and what is left.** A revoked token keeps one small key until its array has ended, since that is how the catalog refuses it as an asker. A change to the tokens that is under way while a record shrinks can be refused as overtaken, as when an array ends.
