# A run of alterations made clients' writes fail with 409

**How it showed.** While one client renamed a column back and forth, 44 of 51 writes of the Go client failed with `table_altered`. Both clients did the same for an added column, a rule or a new table.

**The cause.** Since [attempts are tied to a generation](r4-29-retry-landed-in-two-tables.md), each alteration makes a call start anew. It did so 16 times, and then returned the last refusal.

**The fix.** A call starts anew for as long as it may retry, and then fails as unavailable. Under that load all writes now land, but each takes most of a second.

**The tests.** `TestACallThatIsOvertakenAgainAndAgainSeesNoConflict`, and its twin in python/tests/test_repeats.py.
