# `load` made up the digits that Excel had cut off

**Who found it.** The independent test of files. Two barcodes saved as `3.50123E+17` became one.

**The cause.** A short mantissa passed for exact.

**The fix.** For a `long` or a decimal, CSV stops at such a number of 12 digits or more, unless `--allow-rounding` is given.

**The tests.** `load-invents-the-digits-that-excel-cut-off`.

**What it costs, and what is left.** A round amount such as `1.5e12` needs the flag too.
