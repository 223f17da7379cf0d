# Old ends of a stream: what is still open

**Found by** the independent test of streams, in [the rule for old ends](r6-an-old-end-passed-for-going-on.md). No fix was built for either.

**A producer that has gone on is refused** (`a-producer-that-has-gone-on-is-refused-after-an-erasure`). The rule brought this in. The producer's last batch landed within three epochs of a move, so the epochs can't tell which came first. Then its topic, or another, left that table. The version by which a topic leaves names no topic and no successor, so it looks like a leaving from before the loss. By reading, a trimmed end is also refused in any table that the topic has ever left, or once former tables are forgotten. A topic notes only when it last left each table.

**A repeat lands again** (`a-batch-lands-again-after-a-swap-is-undone-and-its-topic-moves`). This is older than the rule. A, B and A again have one name, A is renamed, the topic moves to C, and B is erased. The search of A's history looks for a rename to C's name, and a topic that leaves a missing table writes no version. So A's old end passes for a new one.

**Why the rule stays.** Without it, a plain undoing of a swap or a move doubles a late repeat in silence. The refusal is clear, changes nothing, and a new producer ends it.
