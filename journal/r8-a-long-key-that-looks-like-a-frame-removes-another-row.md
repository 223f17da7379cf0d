# A long key that looked like a frame removed another row

**Found by** a later test of clients.

**How it showed.** The eight bytes of 25,198,594 are also a registry's frame around 16,384. Its tombstone removed that row.

**The cause.** A frame came before bytes in the order of guesses.

**The fix.** A topic has [one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md), and by default such a tombstone is refused.

**The test** is `a-long-key-that-looks-like-a-frame-removes-another-row`.

**The cost.** Such producers need `--keys binary`.
