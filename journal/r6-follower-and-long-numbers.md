# A long number stopped Python's followers

**Who found it.** The independent test of the clients. A `json` value of 5,000 digits raised `ValueError` at every start, and `1e999` came as infinity.

**The cause.** Python limits an integer's digits, and a float's range.

**The fix.** Such a number comes as a `Decimal`.

**The test** is `python-follower-stops-at-a-long-number`.

**What it costs.** A call of a Python function for each number that a follower gets.
