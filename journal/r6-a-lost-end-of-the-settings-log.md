# A restore revived revoked tokens if the settings log had lost its end

**Found by** the independent test of the listed bugs.

**How it showed.** The store lost the newest objects under `settings/`, or all of them, and then the catalog was lost. `restore` exited with 0, and a revoked admin token worked again.

**The cause.** Each part names the one before, and nothing named the last. A missing log passed for that of a cluster from before format 5.

**The fix.** Each part is followed by an empty object under `settings-ends/`, before its change is acknowledged. A log that ends sooner has a gap. If those objects are gone too, a backup or the markers show that there was a log.
A gap's message now also names topics and settings, which it may undo.

**The cost** is one more PUT in the wait for a change to a token, a namespace or a topic. Markers could name the end for free, but 2 s late, and only at a new format.

**The tests.** `TestALostEndOfTheSettingsLogRevivesNoToken`; the cases `a-lost-end-of-the-settings-log-revives-a-token`, `a-restore-without-the-settings-log-revives-a-token` and `a-restore-undoes-a-topics-move-and-does-not-say-so`.
