# The repeat of a frame with dicts had other bytes

**Who found it.** The independent test of the clients' fixes. After a rename or a dropped column, a frame that had landed was refused, or landed again in the name's next table. A frame that the last release had begun could not be finished.

**The cause.** Dicts went as text if the present table had a `json` column for them, and a node knows a repeat by its bytes.

**The fix.** If nothing new can land under a name, the client first tries the frame's likely forms under it: the present one, those in the error's name, all structs and all text. The form that has landed decides the cuts, and only the present one adds rows.
Dicts that no longer fit their column are looked for likewise. Always sending structs was rejected, since documents would gain each other's keys again.

**The tests** are `python-repeat-of-a-frame-with-dicts-has-other-bytes`, `python-cannot-finish-an-earlier-releases-frame-with-dicts` and `python/tests/test_outcomes.py`.

**What it costs.** A named frame with dicts asks up to three more `OPTIONS`, and its repeat sends the first write again for each form that it tries.

**What is left.** An earlier release's piece that is over 16 MiB as text is refused.
