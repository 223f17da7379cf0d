# A refused commit landed later, and one that had landed was refused

**How it showed.** A commit's first try lay in a paused node, and its repeat was told "nothing has been changed: run the statement again". The node woke, and the row was there twice.
The repeat of a commit that had landed got 404 after a rename, and 409 once the table had forgotten its name.

**The cause.** A refusal told of one try, at one moment. The node ruled out only the tries that had landed already, and asked the table that had the name now.

**The fix.** One rule, in `iceberg/tries.go`, stands between every failure and its answer. A try puts an empty object beside its manifest list before it goes to the holder, a refusal puts another,
and each then looks for the other's. So either the try gives up, or the refusal becomes a 504. The node asks the table for which the files were staged, whatever it is called.
The marks last as long as the staged files, so a repeat whose name may have been forgotten gets 504 and never lands again.
Landing an empty write under the commit's name would have done the same at the holder, but each refusal would then have made a version.

It costs a PUT and a listing for each commit, and a PUT and two listings for each refusal. After a node has died in the middle of a commit, a repeat that cannot land gets 504 and not 409. Earlier releases ignore the marks.

**The attack.** The repeat of an alteration that had landed was refused. It now succeeds if the table is as the alteration would leave it (`test_the_repeat_of_an_alteration_that_has_landed_is_not_refused`).
A reading of the marks' rule found nothing. One after a further alteration [succeeds too](r4-31-repeated-alteration.md). What is left: the repeat of a `CREATE TABLE … AS SELECT` whose table has been renamed since is still refused. So is any request whose token has been revoked.

**The tests.** `TestARefusalHoldsForEveryTry`, `TestNoRefusalWhileAnotherTryMayLand` and `TestACommitIsRememberedForLongerThanItsName`, each with a planted bug, and the cases
`refused-engine-commit-lands-later`, `landed-commit-is-told-it-failed` and `late-repeat-is-told-to-run-again`.
