# A late copy of a drop got the next creation refused

**Who found it.** `TestDropsAndRenamesUnderLoadAndFaults`, once in CI and then once in 36 runs.

**How it showed.** The only client that used a name dropped or renamed its table, and created another. `CreateTable` ended with `overtaken`. Nothing was lost or wrong.

**The cause.** An attempt at the drop had waited in a paused node, while a second one landed. The node woke, found no table, and [superseded the free name](r6-a-404-superseded-nothing.md).
Nothing had written that subject since the drop began, so the old request passed for the latest. In the run that was traced, it had begun at revision 1309, wrote at 1697, and overtook a creation from 1690.
A client starts an overtaken creation anew, but not once one of its attempts may have landed, as here, where a node was killed in the same second.

**The fix.** The swap that gives a name up also writes the subject of the free name. A late copy is then not the latest, and writes nothing.
Letting the client start anew was rejected, since that could bring back a table that someone else has dropped.

**The test** is `a-late-copy-of-a-drop-refuses-the-next-creation`. The test that found it is unchanged, and passed 48 runs of 48.

**What it costs.** One more key in the swap of a drop or a rename. A rename or an undrop that began before its new name was given up now gets `overtaken`, as a creation does. The clients start it anew.
