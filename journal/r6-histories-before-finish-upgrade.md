# An upgraded cluster had no histories until finish-upgrade

**Found by** the independent test of the listed bugs.

**How it showed.** All nodes were new, at format 4, and the catalog went back by a moment. A restore then dropped acknowledged writes, a reader got forgotten rows, or the nodes refused a sound catalog.

**The cause.** No [history](r5-histories.md) was begun below format 5, since nodes of `52f489f5` would not compare it.

**The fix.** At format 4 a history begins if every member has format 6. The view is among the keys that this transaction compares. Packs then name their history, even the zero one.
An operator may still put `52f489f5` back, which can't read such names. So markers name no history at format 4, and packs name none while the view has such a node. What names none always counts.

| option that was not built | why not |
| --- | --- |
| Raise the format, or bar the old release, at the first history | A plain restart of the catalog would end the way back. |
| Hide the history in a part of the name that old nodes skip | `143dcc3b` may run at format 4 too, and would take such stamps for forgotten ones. |

**What is left.** A late marker of a forgotten history can still make nodes refuse a catalog at format 4, which loses nothing.
A node of `52f489f5` that is put back does not see the stamps that name a history, so it may accept a catalog that goes back at that very time.

**The tests.** The four cases `before-finish-upgrade-*`, `TestBeforeAnUpgradeIsFinishedOnlyWhatNamesAForgottenHistoryIsPassedOver`, and `TestFormat4CanBePutBackUnderLoadAfterAHistoryHasBegun`.
