# A repeat after a restore without the secret

`7c8959a4` [replaced](missing-evidence-means-a-refusal.md) `holds-a-repeat-is-known-after-a-restore-without-the-secret` by a case that takes 504 for every earlier name.
The first form is back beside it, as `a-repeat-is-not-known-after-a-restore-without-the-secret`, with all its demands. It is expected to fail only for the repeat's 504. Before that it checks that nothing has landed, and that another body is refused.

It can't be fixed while digests are under the cluster's key. If the store alone could tell a repeat, its readers could test guesses of erased rows.

A second reading found all three of the first form's demands, with the excused one after the check of the rows.
