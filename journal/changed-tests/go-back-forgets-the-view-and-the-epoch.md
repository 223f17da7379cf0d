# The simulator's rollback forgets the view and the epoch too

`go-back` put back only the tables, to a moment of the present epoch. It now goes to [any moment since the last stamp and the last garbage collection](../r5-replay-and-damage.md#the-simulators-view-and-epoch), with that moment's view and epoch.
So the runs of `TestSeedsWithACatalogThatGoesBack` differ, although its seeds, scripts and checks are the same. One check is new: no replay may land a write of an incarnation that will be given out again.

Two things no longer happen, as they don't in a cluster. The catalog does not go back past a garbage collection, which waits for the version log. And requests and messages from before a rollback are dropped,
since the catalog compares each request's history, and no connection outlives the crash.

Checked by someone who did not write the change: as strict or stricter. `go-back` reaches more states than before, keeps each check and adds one. The two things that it drops cannot happen with all nodes crashed. (Read, not run.)
