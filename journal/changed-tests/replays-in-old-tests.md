# Tests that CI found to disagree with replays

- **`test/operating`, `members`.** It compared the whole view to show that no node was evicted. A replay after a silent catalog raises the view's number and keeps the members. It now compares all but that number; an eviction still changes an incarnation.
- **`backup/log_test.go`.** Two tests compare a table before and after a restore. `Snapshot.Changed` is a revision of the catalog, which a restore starts anew, so it is left out as the epoch is.
- **`repeats/a-repeated-frame-stops-in-the-table-that-took-the-name`** needs a write of unknown outcome that has not landed. A start now replays it, so the case runs with `--turns classic`, as three others do. Its demands on the client are the same, but it no longer covers the default.

Checked by someone who did not write the change: the tests of the log are as strict. `members` still shows every eviction, but not a needless change of view.
The frame's case is weaker: the client's part is judged as before, but no longer with the default turns.
