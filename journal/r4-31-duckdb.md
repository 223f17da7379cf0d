# DuckDB read an old snapshot, and its DELETE removed nothing

**How it showed.** A transaction that first touched a busy table after 9 s, or a query through a paused node, missed rows that had been
acknowledged before it began. Its DELETE was acknowledged and left them, and its INSERT got a 409. Its travel by timestamp showed other moments.

**The cause.** DuckDB looks the start of its transaction up in the snapshot log. [We dated the newest snapshot back by 9 s](4-iceberg-engines.md), and before that
it found the snapshot of the previous load. The same log serves its time travel, so dating further back would only have moved the wrong answer.

**The fix.** A proxy showed one difference between the two in DuckDB 1.5.5: time travel takes the schema of the snapshot that it finds, and a plain read takes the current one.
So DuckDB's log now has a real snapshot only for the times at which the table was exactly so. All other times lead to the newest snapshot under a schema id
that does not exist, which a plain read takes, and at which time travel fails. For the last 20 s, and for all time on `/iceberg/rw`, only the newest rows are offered.

It costs availability: DuckDB can hardly travel by timestamp on a busy table, where it used to get rows that were up to 60 s off. A publication reads one more
record of the history, and stores its time in a new member, `changed`, which earlier releases ignore.

**What is left: a slow clock.** Through `/iceberg`, a client whose clock is over 20 s slow reads the table as it was at the time that its clock shows, if a snapshot has exactly that.
Nothing in a request tells that from time travel, and DuckDB looks both up in the same log. `test_duckdb_with_a_slow_clock_reads_the_newest_rows` is expected to fail.

We tried a log that leads to the newest rows for all time. It mended the slow clock, but ended travel by timestamp for every user of DuckDB, whatever their clock.
`test_time_travel_shows_a_moment_close_by_or_fails` demands that travel, and passed only once it had been weakened. So that fix was undone, and the tests are as they were. A client with such a clock can use `/iceberg/rw`.

**The tests.** `TestTimeTravelShowsAMomentCloseByOrFails`, `test_a_transaction_that_touches_a_table_late_gets_its_newest_rows`, and the cases
`duckdb-select-is-stale-after-a-pause`, `duckdb-transaction-is-stale`, `duckdb-insert-conflicts-with-a-depot` and `time-travel-shows-another-moment`.

**The attack.** With a row arriving at each load, a TRUNCATE, a MERGE from the table itself, a subquery and two transactions of several statements were all right.
A transaction that creates, drops or renames a table [can land in part](r4-31-what-is-left.md).
