# A bundle refused a producer's series

**Who found it.** The independent test of the record. A heading with both `producer` and `series` got 400, although the same headers are taken.

**The cause.** A bundle reads each name once before it looks at the token, to tell first writes from repeats. That reading knew only one of the two.

**The fix.** It takes both.

**The test** is `a-bundle-refuses-a-producers-series`.

**What it costs.** Nothing.
