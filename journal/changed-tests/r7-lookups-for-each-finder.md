# Lookups for each finder

`TestTheFindersGrowInNumberWithTheLookupsAndGoWithThem` repeats the rate at which a table gets one more finder. That [rose from 50 to 150](../r7-where-a-lookup-runs.md#what-a-finder-costs) for each core, and the test's figure with it. Its steps and its counts are the same.
