# A frame landed twice after its name was refused

**Who found it.** The independent test of the clients. Under the number 0 all but its last row landed. A partly written frame also doubled when it was sent again as dicts.

**The cause.** A node first saw the frame's own name with the last row, and dicts ignored `in_pieces`.

**The fix.** The name, and the token's right to it, are checked before the first piece. Dicts under a frame's error are refused.

**The tests** are `python-frame-doubles-after-its-name-is-refused` and `test_no_piece_lands_under_a_name_that_will_be_refused`.

**What it costs.** A large frame's key must now be as valid as a small one's.
