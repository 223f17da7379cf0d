# A restore after a plain crash

**`TestAWriteThatNeverLandedIsExpectedToLookLikeALoss`** skipped on its bug. `TestRequestsThatNeverLandedAreNoLoss` fails on it, and adds a delete and an alteration. Its cluster has a version log, which the old one lacked.

**`http-delete-beside-a-lost-write-gets-a-conflict`** is unchanged, and is no longer expected to fail.

Checked: not yet
