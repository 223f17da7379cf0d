# Changes showed a deleted key's late event

**Found by** the independent test of [the fix for late events](r6-late-events-undid-later-ones.md), which had caused it.

**How it showed.** A late event lost to its key's row, and a user deleted that row. A read of the changes from between the two still gave the late event.

**The cause.** Such a read looked for deleted winners before its start only if the table had `newest_by`. So did its check for winners that have been erased.

**The fix.** [Both also look](../internal/read/scan/deleted.go) if the changes have an event with a place in Postgres's log. Kafka's consumers share the search for winners.

**The cost.** A read of a keyed table's changes that meets a delete of earlier rows first searches those changes for an event.

**The tests.** `TestChangesLeaveOutALateEventWhoseEarlierWinnerIsDeleted`, and the case `changes-show-a-deleted-keys-late-event`. Neither erases the winner.
