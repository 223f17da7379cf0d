# A whole float gained zeros in a decimal

**Who found it.** The second independent test of the clients and connectors. Avro's float 1073741952 was stored as 1073742000.00.

**The cause.** It went by its shortest text, which has an exponent.

**The fix.** A whole float or double goes with all its digits.

**The test** is `avro-float-gains-invented-digits-in-a-decimal`.

**What it costs.** The double that is written as 1e23 is stored as the number that it is, 99999999999999991611392.
