# After two erasures, a numbered write got 503 for good

**Who found it.** The independent test of the clients' record. A name had had two earlier tables, and the node had served a numbered write between their erasures.

**The cause.** Its cached copy of the second table showed that the write was not there, so that table did not count as erased. The search for the producer's lower numbers then read it, and took the erasure for a passing failure.

**The fix.** That search passes over an erased table. The copy is from after the table gave the name up, so it still proves that the write is not there.

**The test** is `a-numbered-write-gets-503-for-good-after-two-erasures`.

**What it costs.** Nothing. The write gets the 409 that other nodes gave it.
