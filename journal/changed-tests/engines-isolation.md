# Engines' tests choose their isolation level

Nodes [no longer serve snapshot isolation unasked](../r5-engines-right-or-refused.md). No load, limit or seed has changed.

- Tests and cases of statements beside depots, the mixed histories and the engines' errands, set `snapshot` on their tables, and those of overwrites set `turntable.allow-overwrite`. They demand what they did.
- Overwrites from a kept DataFrame expect the 400 that names that property, in place of a 409. They still demand that no row is lost. `test_an_overwrite_that_is_run_again_from_the_same_dataframe_loses_no_row` now replaces a part of the table, which is what its mechanism still guards.
- Eight expected failures of `test_known_issues.py` hold now, in `test_isolation.py` and `test_history.py`.
- Three that are the engines' own (DuckDB's transaction, PyIceberg's incremental filter, the MERGE from a kept DataFrame) are in `test_reference.py`, which demands the exact wrong result of both servers.
- No test is `mostly` any more, which accepted a pass and any exception. `test_a_slow_delete_lands` must fail in its own words.
- `test_a_truncate_takes_every_row_from_before_it` demands a landing again, with Spark's documented settings. The 409 without them has its own test.
- DuckDB's travel by timestamp is tested through `/iceberg/history`.

Checked by someone who did not write the change: as strict about lost and doubled rows, with two narrowings. No history under faults runs an engine at the default isolation level any more. And `test_an_overwrite_that_is_run_again_from_the_same_dataframe_loses_no_row` has lost its last step, that the overwrite lands once the refusal's advice is followed.
