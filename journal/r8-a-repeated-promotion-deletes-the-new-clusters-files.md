# A repeated promotion deleted the new cluster's files

**Found by** the test of the operator's tools. A promotion was run again while a node started. It deleted the manifest of 30,000 acknowledged writes, and only then noticed the node.

**The cause.** It looked for nodes once, at its start. Seconds later it deleted every object that the cut lacks, and overwrote the notes.

**The fix.** A promotion lists, then checks that the store has not been handed over, deletes only what it listed, and sets `handed_over` in the head with a conditional PUT before it restores. A look for nodes alone would not do, since the first run's restore makes objects before any node starts. A note is put on condition, and replaces another only if no node had left a marker when that was read.

**The tests** are `a-repeated-promotion-deletes-the-new-clusters-files`, `TestOnlyTheFirstPromotionDeletesStrays` and `TestAPromotionOverwritesNoNoteOfANode`.

**The cost** is one more PUT of the head, and a GET for each note.
