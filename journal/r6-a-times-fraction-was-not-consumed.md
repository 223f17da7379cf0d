# A consumer lost the fraction of a time

**Who found it.** The second independent test of the clients and connectors. 1799000000.25 came back as 1799000000, though the row had the fraction.

**The cause.** JSON's encoder used the whole count that Avro and Protobuf have.

**The fix.** It spells the fraction too.

**The test** is `consumer-loses-the-fraction-of-a-time-sent-as-a-number`.

**What it costs.** Only times with a fraction take the slower way.
