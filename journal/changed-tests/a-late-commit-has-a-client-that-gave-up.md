# A late commit comes from a client that has given up

`test_a_late_commit_gives_way_to_a_rerun_with_other_values` was expected to fail, and no catalog could have passed it. Its late commit came from a PyIceberg that was still waiting, and that retries a 409. Such an append is meant, and must land.

Now a proxy answers 504, the job appends again, and the proxy then sends the first request on. The test demands the same rows as before, and the 409 too. It runs for PyIceberg and Spark, and is expected to fail only at `snapshot`.

The former steps are the case "other rows" of `test_a_client_that_still_waits_lands_its_rows_by_its_retry`, which demands both rows. Its other case is the former `test_a_client_that_still_waits_lands_the_same_rows_by_its_retry`.
