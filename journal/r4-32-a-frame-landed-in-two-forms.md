# A Python frame landed once whole and once in pieces

**How it showed.** Three rows were sent twice under one name, once with `in_pieces`, and landed twice. `last_sequence` missed a frame whose rows were a piece each.

**The cause.** The two forms have different names, and the caller chose between them. The last piece could not take the producer's number, since the release before may have sent it under the series'.

**The fix.** `OPTIONS …/rows` says whether a name has landed, by the inquiry that a holder already answers. A frame that fits goes whole unless a piece of its name has landed, so two attempts with the same rows
choose alike even while one is under way. Once the caller's own name has landed, no new piece is sent. The last piece takes that name unless it has landed in the series.
The cost: one more request for each frame with a key or a producer, and two for one in pieces. `in_pieces` no longer cuts a new, small frame. A node of the release before can't be asked, and the client then does as it did.

**The tests.** `test_a_name_lands_in_one_form_only`, and the cases `python-frame-lands-whole-and-in-pieces` and `python-last-sequence-omits-frames-of-huge-rows`.
