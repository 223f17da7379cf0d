# A pipe whose writer died at a line end could not be finished

**Who found it.** The independent test of the interfaces. The same command was refused for good.

**The cause.** The short last piece used up a name, under which the whole input has more rows.

**The fix.** The size of a pipe's last piece is noted. If that name is taken, a later load cuts there, has the cluster confirm the first part, and sends the rest as the next piece.

**The tests.** `load-cannot-finish-a-pipe-whose-feeder-died-at-a-line-end`.

**What it costs, and what is left.** One more note for each pipe. A load that is killed between that piece and its note is still refused.
