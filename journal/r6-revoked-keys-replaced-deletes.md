# A revoked admin's keys chose what another's DELETE removed

**Found by** the test of the listed bugs.

**How it showed.** With `--engine-role`, keys outlive their token. An admin's listed the table's folder, and replaced DuckDB's delete file before its commit.

**The cause.** DuckDB writes those files beside the data files, so all admins' keys can write the same names.

**The fix.** No keys that a node hands out can list a table's folders. Engines find every file through the metadata, and DuckDB's have random names that only the commit tells.

**What is left.** Whoever also has other keys that list the bucket can still find the name.

**The tests.** The case `a-revoked-admins-keys-choose-what-anothers-delete-removes`.
