# A Go follower resumes from version 0 only with `Changes`

`TestAFollowerResumesFromVersionZero` demanded that a generation alone resumes, which [was a bug](../r6-new-follower-was-resumed.md). It now also sets `Changes`, and demands the same request and rows.
`TestAGenerationAloneResumesNoFollower` has its former query.

**Checked by someone who did not write the change: as strict, and the old test was wrong.** `Query` documents `Generation` only as the table that a read must agree with, and `Changes` as the wish for every change.
The old test demanded changes of a query that had not asked for them. The new one demands the same request and rows, and the former query has an exact request and rows of its own.
