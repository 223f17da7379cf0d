# A restore that was run again left all tokens out

**Found by** the test of the fix that leaves tokens out of a restore from an old copy. `restore --failed-at 10s` named a lost pack. The same command with `--accept-loss`, 25 s later, also left out every token.

**The cause.** A duration counts from each run's start, so the cluster's own store seemed to end before the failure. The manual's example had a duration.

**The options.** The second run can't tell a late flag from an old copy, so to keep the tokens would revive revoked ones. To refuse a duration beside `--accept-loss` would break scripts that work.

**The fix.** A restore that fails prints the time that the duration meant, to be given in the next run. The loss says that a late flag looks the same, and the manual asks for a time.

**The test** is `a-restore-that-is-run-again-as-told-leaves-all-tokens-out`.

**What is left.** Whoever gives `--accept-loss` with a time that is over ten seconds late still loses all tokens.
