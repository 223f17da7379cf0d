# Large floats gained invented digits

**How it showed.** 2^60 landed in a decimal as 1152921504606847000, and the float32 1073741952 in a `long` as 1073742000.

**The cause.** A float's shortest spelling was taken for exact.

**The fix.** A decimal refuses such a spelling, and Arrow's floats beyond 2^53, as a `long` does. Both clients and `load` send a whole float32 with all its digits, and Go's `Append` a float64 too.
The cost: the bodies of such writes have changed, so the repeat of one that an earlier client sent gets 422.

**The tests.** `TestADecimalTakesNoDigitsThatAFloatHasLost`, `TestAppendSendsEachValueAsItIsOrRefuses`, `test_a_whole_float32_keeps_its_digits`, and the case `floats-gain-invented-digits`.

**The attack.** The tests fail without the fix. The fix had a bug of its own: Go's `Append` also gave a float's digits to a `json.Number`, or a number in a `json.RawMessage`,
that was spelt the same. It now counts each spelling, and refuses such a row.
