# A cut with a table that is behind needs the flag

`holds-a-stuck-table-holds-up-no-other-in-a-mirror` promoted a cut in which a damaged table is older than the others. [Such a cut can lose a job's output](../r8-a-promotion-keeps-a-jobs-position-and-loses-its-output.md), so it now needs `--accept-loss`.
The case requires the refusal, which must leave the mirror open, and then passes the flag. All that it expected before is unchanged.

A second reading found it as strict, with one more demand.
