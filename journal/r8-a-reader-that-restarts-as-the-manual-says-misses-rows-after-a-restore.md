# A reader that restarted as the manual said missed rows

**Found by** the test of the operator's tools. The manual had a reader with a 409 go on from the version that `restore` prints, which is the table's last. One that was behind got the rows 0 and 6 of seven.

**The fix.** The step now says the lower of that and the reader's own. The restore's own versions have no rows, so that misses none. After a hole in the log, replayed writes may have other versions, so the restore then prints the last that is unchanged, and `--json` has `renumbered_from`.

**The test** is `a-reader-that-restarts-as-the-manual-says-misses-rows-after-a-restore`, which follows the page's step.
