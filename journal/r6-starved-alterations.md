# Requests that changed nothing kept an alteration out

**Who found it.** The independent test of the clients' fixes. Beside 100 creations a second of a table that was there, a client 150 ms away could not add a column.

**The cause.** Each creation superseded the alterations on their way.

**The fix.** An overtaken change leaves a claim in the catalog. Requests that change nothing wait until it has had its turn, for at most 0.8 s. Letting creations supersede nothing was rejected: a drop that was given up could then follow one.

**The tests:** `creations-of-a-table-that-is-there-starve-its-alterations` and `TestRequestsThatChangeNothingWaitOnceForAnOvertakenChange`.

**What it costs.** One more request to the catalog for each of these calls. A client whose round trip exceeds about 0.4 s can still be kept out, and topics have no claims.
