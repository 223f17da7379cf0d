# A Go follower resumes from version 0 only with `Changes`

`TestAFollowerResumesFromVersionZero` demanded that a generation alone resumes, which [was a bug](../r6-new-follower-was-resumed.md). It now also sets `Changes`, and demands the same request and rows.
`TestAGenerationAloneResumesNoFollower` has its former query.
