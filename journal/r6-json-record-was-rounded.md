# A whole number in a JSON record was rounded

**Found by** the independent test of faults reported in other systems.

**How it showed.** 9007199254740993 was stored in a `double` as 9007199254740992.

**The cause.** Records were parsed by the rules of HTTP, which round.

**The fix.** In a Kafka record, a whole number that its column would change makes a reject. Fractions are still rounded, as the page on values says: many programs print 0.1 as 0.10000000000000001. The page on Kafka now names that exception.

**The tests.** The case `json-record-is-rounded-into-a-double`.
