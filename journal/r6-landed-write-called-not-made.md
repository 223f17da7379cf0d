# A landed write was called not made behind a proxy without OPTIONS

**Who found it.** The independent test of the clients. After a lost answer and a rotation, the client raised `Unavailable`.

**The cause.** Both clients took `table_altered` for proof that nothing had landed. Without a generation it means that a former table has the write.

**The fix.** Such a write does not start anew. Its outcome is unknown if an attempt may have landed, and otherwise the caller gets the node's refusal.

**The tests** are `landed-write-is-called-not-made-without-options` and `TestAWriteWithoutAGenerationMayBeInAFormerTable`.

**What it costs.** Nothing.
