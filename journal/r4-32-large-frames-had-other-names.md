# Python's large frames were invisible to `last_sequence`, and a replay could land twice

**How it showed.** `last_sequence` said 1 after sequence 2 was acknowledged. A slice with unused categories went in pieces, and its replay went whole.

**The cause.** No piece used the caller's name, and the choice between one write and several counted a whole dictionary.

**The fix.** A producer's last row goes under its own number, after all the others. It is taken from the end of a piece that is sent first. If the last release has sent that piece in full,
the shorter one gets 422, and the client goes on as that release did. A dictionary that does not fit is decoded before the choice is made. `divert` refuses to carry on with pieces.
The cost: one more write for such a frame. A frame whose last two pieces are one row each is still not counted.

**The tests.** `python/tests/test_exact.py`, and the cases `python-last-sequence-omits-large-frames` and `python-replayed-frame-lands-twice`.

**The attack.** The tests fail with 08d015a. The cases `python-frame-lands-whole-and-in-pieces` and `python-last-sequence-omits-frames-of-huge-rows` showed what was left, which [is fixed too](r4-32-a-frame-landed-in-two-forms.md).
Both need to know whether a name has been used. Asking with a body that cannot land was tried, and failed: a node answers 400 either way.
