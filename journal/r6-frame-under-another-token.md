# A frame landed twice under another token

**Who found it.** The independent test of the clients. Its first pieces landed again after its token was replaced by a bound one.

**The cause.** Pieces are numbered in a series, and a bound token's series are its own.

**The fix.** A write may name both a producer and a series, which means the same for every token. Python uses that from format 6 on, [after a frame's first write](r6-frame-between-two-releases.md). An error's name also says how many rows have landed, so a repeat that can't see them is refused. That covers keys, and older formats.

**The tests** are `python-frame-doubles-under-a-bound-token` and `python/tests/test_outcomes.py`.

**What it costs.** One more `OPTIONS` for a frame with a producer.
