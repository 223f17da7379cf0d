# One lost list of removed rows cost the whole table

**How it showed.** With one list lost and a sound catalog, `restore --accept-loss` left the table out, or went back past acknowledged writes. If the list was only damaged, the restore exited 0 and every read still failed.

**The cause.** A restore took no state that lacked a list, and never read one.

**The fix.** It reads the lists, and makes a lost one again from the history, which has the ids of all but large removals. The rows of those come back, and it says so. The history then starts after the last checkpoint, since its numbers of rows may no longer be true. It costs one read of each list.

**The tests.** `TestALostListOfRemovedRowsCostsNoRow`, and the case `random-damage-costs-only-what-was-lost`.
