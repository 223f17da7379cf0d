# A corrected frame could not be finished

**Who found it.** The independent test of the clients. The correction turned a column of floats into integers, and the repeat got 422.

**The cause.** A node knows a piece by its bytes, which depend on its types.

**The fix.** An error's name has the schemas that were sent. A refused piece is tried in those, if the cast loses nothing, so the node still proves that the values are the same. Skipping a count of rows was rejected, since it would hide a change to them.

**The tests** are `python-cannot-finish-a-corrected-frame` and `test_a_correction_may_change_a_type_but_no_landed_value`.

**What it costs.** Such a repeat sends the landed pieces twice.
