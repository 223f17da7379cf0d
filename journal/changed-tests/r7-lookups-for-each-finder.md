# Lookups for each finder

`TestTheFindersGrowInNumberWithTheLookupsAndGoWithThem` repeats the rate at which a table gets one more finder. That [rose from 50 to 150](../r7-where-a-lookup-runs.md#what-a-finder-costs) for each core, and the test's figure with it.
The number now goes by an average over 20 s, and not 2. So the test also demands that 6 s of a high rate add no finder and 2 s of a low one take none away, and gives the lasting changes 66 and 22 s, in place of 6 and 10.

A second reader found it as strict for the new rule: each count is still exact, and two of the seven are new.
