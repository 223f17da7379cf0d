# `load` took minutes for a field of carriage returns

**Found by** the independent test of [the fix for CR CR LF](r6-ditto-marks-before-doubled-carriage-returns.md), which had brought it in. A field of 100,000 took over 30 s.

**The cause.** At each carriage return, the pattern looked for a line feed as far as the run's end.

**The fix.** A whole run is one line end.

**The test** is `load-takes-minutes-for-a-field-of-carriage-returns`.
