# Missing evidence means a refusal

**A restore without the catalog needs `--failed-at`,** even on a bundled store that is still running.

- The cases' `tool` adds the flag, with the cluster's start as its time, just where a store used to vouch for itself: the nodes' own stores, not restarted since. Restores on copies and snapshots still come without it.
  `restore-takes-a-store-that-was-just-left-for-the-latest` asks for none with `bare=True`, and no longer is expected to fail.
- The Go tests in `test/keyed`, `kafka`, `removal` and `operating`, and `a-restore-cut-short-drops-the-retention-rules`, pass `--failed-at 1h` in the same situation.
- `restore-takes-a-slow-store-for-a-copy` demanded success without the flag. It now gives a time 7 s after the last marker was stored, so the restore is still refused if it takes the upload's 4 s for a copy's delay.
- `a-lost-format-note-lets-a-restore-finish-the-upgrade` demanded success without `--accept-loss` once the note is back. Its markers have no date, so it now demands that this is the only loss named.
- In `TestStoresMustReachTheTimeOfTheFailure`, a running store without the flag must now be refused. It also has an undated main store.
- `TestTwoPackStoresVouchForAllUnlessNodesHaveMissedAPack` stores dated notes, as nodes do, and asks for a time where it asked for `Unbroken`. `TestASlowUploadIsNoCopy` asks the same of the function that has replaced `dateOfCopy`.

**Any gain of over 15 minutes holds expiry.**

- `TestAClockThatIsSetWhileTheOwnerIsDownIsExpectedToExpireRowsEarly`, `TestAStepThatANodeHasSeenIsHeldHoweverLongRowsAreKept` and `TestOnlyAClockThatIsSetForwardCountsAsAStep` went with their code. `TestAJumpIsNoticedHoweverOldTheTrustedReadingIs` has the first one's eight days, and no rule has a larger limit now.
- In `TestExpiryIsHeldWhileTheClocksHaveOutrunTheEpochs`, the stop that holds nothing is of a quarter of an hour, and was of an hour.

**Digests are keyed.** `holds-a-repeat-is-known-after-a-restore-without-the-secret` demanded a duplicate and a 422 from the store alone, which would let its readers test guesses.
`holds-a-repeat-is-known-or-refused-after-a-restore-with-a-new-secret` demands those with the former secret. Without it, it demands that the restore says so, that both bodies get 504 and neither lands, and that later writes get the usual answers. It then asks again after a second restore.

A second reading found each replacement as strict, and the code of the three deleted tests gone.
