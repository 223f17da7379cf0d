# A generator's last mapping or buffer landed in every row

**Who found it.** The independent test of the doors, after [the fix for dicts](r6-four-more-wrong-answers-to-clients.md).

**How it showed.** A generator filled one `UserDict`, or the buffer behind a `memoryview`, anew for each row. Python's client wrote the last values in all of them.

**The cause.** It copied fewer kinds of value than it encodes.

**The fix.** It copies any row that has `items`, any kind of list or tuple, a `memoryview`, NumPy's records, and what an array of objects holds.

**The test** is `python-append-repeats-a-generators-last-mapping-or-buffer`.

**What it costs.** Those copies.
