# Spark's table of manifests failed

**Found by** the independent test of engines.

**How it showed.** A query of `TABLE.manifests` threw a `NullPointerException` once the table had a second append.

**The cause.** A manifest list gave no summaries of partitions for the manifests that it inherited. The specification allows that, but Spark's column is required.

**The fix.** Every listed manifest has an empty list of them. Lists from before the upgrade stay until their snapshots go.

**The test.** The case `sparks-table-of-manifests-fails`.
