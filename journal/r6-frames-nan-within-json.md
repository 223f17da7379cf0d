# A frame's NaN within a document got it refused

**Who found it.** The independent test of the clients' fixes. A column of sets also raised `TypeError`.

**The cause.** Documents had begun to go as text, without Arrow's rules for pandas.

**The fix.** A NaN becomes null at any depth, and a set a list, before the text is made.

**The tests** are `python-refuses-a-frames-nan-within-json` and `test_a_frames_gaps_are_null_within_json`.

**What it costs.** Each document is copied once.
