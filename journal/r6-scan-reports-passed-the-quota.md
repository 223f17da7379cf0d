# Reports of scans passed the quota

**Who found it.** The test that sends every route and every request of Kafka's with a quota. All others that stored something were charged.

**The cause.** The door let reports in free, as storing nothing. An admin's report through `/iceberg/rw` leaves an empty object for a week or two.

**The fix.** That note counts against the token's quota. The report is still never refused, since its note protects others' rows from an overwrite.

**Tested by** `holds-whatever-a-request-stores-counts-against-its-quota`.
