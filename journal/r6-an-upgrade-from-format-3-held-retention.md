# An upgrade from format 3 held every retention rule

**Found by** the independent test of the operator's tools.

**The cause.** Format 3 did not store the length of its epochs, so they counted for nothing. All the time since a rule was set then looked like a stop.

**The fix.** For this check they count at the longest length that is known.

**The test** is `an-upgrade-from-format-3-holds-a-rule-as-after-a-long-stop`, which takes a quarter of an hour and is not in CI.

**The cost.** If that upgrade also lengthens the epochs, a jump of the clocks at the same time can go unnoticed.
