# A full store refused a scattered delete

**Who found it.** The independent test that checks recorded requests. With 249 MiB free, a delete of every tenth row of 60,000 got 503.

**The cause.** Ids of over 8 KiB go into a pack, and a full store took no pack.

**The fix.** While the store has under 1 GiB of room, a node uploads the pack of a removal that brings no rows itself, and says that it [frees space](r6-live-copies-filled-the-store.md). Nothing that is stored or sent between nodes changes.

**The tests** are `a-full-store-refuses-a-scattered-delete`, `TestAFullStoreTakesThePackOfARemovalThatBringsNoRows` and `TestWhatFreesSpaceGetsAPackOfThisNodeThatSaysSo`.

**What it costs.** One more PUT for such a removal on a nearly full store. A large write that was already under way may share that pack.
