# `load` stored a line that a pipe had cut off

**How it showed.** `1200` landed as `12` when the feeding program died, and the whole input was then refused.

**The cause.** `load` supplied the missing line end.

**The fix.** [It stops at such a line](../internal/cli/load/pipe.go), and holds back its whole batch, so that the whole input can follow. Files and complete JSON are taken as before. A signal now also ends the wait for a pipe.
The cost: piped CSV without a last line end needs `--last-line-is-whole`.

**The tests.** `testLoadOfAPipeThatIsCutOff`, `TestALoadThatWaitsForItsInputCanBeStopped`, and the case `load-stores-a-row-cut-off-in-a-pipe`.

**The attack.** The tests fail without the fix. A cut line still landed through `program | gzip | turntable load`, since gzip ends its output properly when the program dies.
Piped gzip is now held back too, and the test has that case. Other delimiters, null markers and open quotes held.
