# The benchmark checks a long run in pieces

No limit, load or verdict of a test has changed. The benchmark's check, which the fault tests use, reads differently:

- A history comes in pages of 1,000 versions, and is still checked as one chain. With several shards, the other shards' writes in a version are kept as one count of rows, which is all that the check used of them.
- A followed table is read in stretches that end at its first follower's marks. Each begins with the follower's own sum, which the stretch before checks.

The fake cluster now obeys `limit` for a history. `TestRecoveryIsTheLastSecondThatWasNotNormal` has one more case.
`TestReadsBeyondTheBoundAreRefusedAndWritesAreNot` shares its body with a new test.

Checked by someone who did not write the change: as strict. A wrong sum at a mark is reported by the stretch that ends there.
