# The simulator's known stalls, and tokens across a lost catalog

**What was wrong.** The tests of known stalls stopped at the first seed that stalled, so later seeds were never judged for safety. Any of three rules excused any script.
`mixed-history-lost-catalogs` left out the clients with tokens, for a bug that had been fixed.

**The change.** Every seed is played, and each script is excused for one rule. The history has all its clients, and held with seed 1.
The simulator's bound on runs at once now [follows the cores](../r6-the-simulator-ended-ci-alone.md). No seed, script or limit has changed.
