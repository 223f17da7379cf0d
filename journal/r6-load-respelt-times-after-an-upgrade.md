# A load of times without seconds could not be finished after an upgrade

**Who found it.** The independent test of the fixes to load and tokens. The unchanged file was refused as changed.

**The cause.** A piece is known by its bytes, and more times are respelt now.

**The fix.** A piece whose name is taken is also tried with its times as 143dcc3b sent them.

**The tests.** `a-load-of-times-without-seconds-cannot-be-finished-after-an-upgrade`.

**What it costs, and what is left.** A load of 143dcc3b is still refused as changed if its totals are judged otherwise now, or if it sent Parquet decimals of scale 3 to a column of whole numbers.
