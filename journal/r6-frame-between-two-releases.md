# A frame doubled when an older client sent it again

**Who found it.** The independent test of the clients' fixes. The table had 399,999 rows for 200,000.

**The cause.** A producer's pieces had moved to a series that the last release does not ask about.

**The fix.** The first piece, but for its last row, goes under the old name, so an older client gets `key_reused`. That row begins the producer's series, with a digest of the whole piece, so any token can check the piece and go on.
An empty write can't hold the old name, since nodes refuse it. Going back to the old series would double a frame under another token again.

**The tests** are `python-frame-doubles-between-two-releases` and `test_another_token_cannot_change_the_first_piece`.

**What it costs.** One more small write and two more `OPTIONS` for a producer's large frame.

**What is left.** A token with another binding that repeats a frame without the error's name still doubles what has landed, if the frame stopped between those two writes or could not hand over.
It can't if its first piece is a single row, or has all rows or all but one.
A frame with a key also doubles under such a token, and so does one that is sent again as dicts. `python-frame-doubles-without-its-errors-name` shows those two, and is expected to fail.
