# Unfinished uploads and the bundled store's own files outlived erasure

**Who found it.** A review of the listed limits.

**The cause.** No listing of objects shows an unfinished upload, `orphans/` or `damaged-*`. The bundled store does not know the deadline.

**The fix.** The collecting node sweeps six times in each period. It has the bundled store remove those files after a seventh of the deadline. On any other store it aborts the cluster's own uploads that are a grace period old and can no longer be committed.
It logs a warning if it may not, or if a bucket's versioning has kept a deleted file beyond the deadline.

**Tested by** `an-unfinished-upload-outlives-erasure`, which uses a mock of S3, and `TestNodesHaveOldLeftoversDropped`.

**What it costs.** Nodes need `s3:ListBucketMultipartUploads`. An operator has a day to copy `damaged-*`, which used to stay.
