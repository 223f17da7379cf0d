# A restore after a plain crash

**`TestAWriteThatNeverLandedIsExpectedToLookLikeALoss`** skipped on its bug. `TestRequestsThatNeverLandedAreNoLoss` fails on it, and adds a delete and an alteration. Its cluster has a version log, which the old one lacked.

**`http-delete-beside-a-lost-write-gets-a-conflict`** is unchanged, and is no longer expected to fail.

**`cluster.LoseVersionLog`** promises that a restore then has only its backup and the checkpoints. For that it now damages the packs' indexes too. The tests that call it are unchanged.

Checked by someone who did not write the change: stricter. A test that skipped must now pass, and so must the case. `LoseVersionLog` does more damage, and no less.
