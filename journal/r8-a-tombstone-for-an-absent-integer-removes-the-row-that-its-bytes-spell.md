# A tombstone for an absent integer removed the row that its bytes spell

**Found by** the independent test of clients.

**How it showed.** The four bytes of 825373492 are the text `1234`, and their tombstone removed row 1234.

**The cause.** Text came before bytes in the order of guesses.

**The fix.** A topic has [one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md), and there is no order.

**The test** is `a-tombstone-for-an-absent-integer-removes-the-row-that-its-bytes-spell`.

**The cost.** Such producers need `--keys binary`.
