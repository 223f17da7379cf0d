# The cases of unstamped writes set their scene again if a write is an anchor

`holds-unstamped-writes-when-a-sleeper-wakes` could not be played once, on a machine with four times more load than cores. These cases let the store take no stamp, and then need 18 writes to be acknowledged.
One was not. That is right for a write that becomes an anchor, as when it comes late or by a second uploader, so the set-up demanded more than is promised. We have no log that shows which it was.

The set-up in `parts/_unstamped.py` now lets such writes finish, takes the snapshot anew, and tries other ids, five times at most. It waits 5 s for each, where it waited 30 s once.
It also refuses a pack with rows that has a new stamp. That could slip through on a slow machine, and the nodes then rightly refused the snapshot.
The fault comes only after all 18 writes of one try were acknowledged without a stamp, as before. Every check is the same, and covers the earlier tries' writes too.

Checked by someone who did not write the change: the fault and its checks are as strict, and the refusal of stamps in packs makes the scene surer. These cases would no longer notice if most writes needed a stamp; the simulator's scripts count those.
