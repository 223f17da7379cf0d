# A truncate is misjudged if it overtakes another server's events

**Found by** the independent test of [the fix for a clock that is set back](r6-a-truncate-went-by-the-clock.md), with made-up events. That fix brought it in.
An old server's truncate that landed after a new server's rows of a day later removed them. Old rows that landed after the new server's truncate stayed.

**The cause.** A new server's log starts again, so time and position disagree, and the order of landing decides.

**It is open.** The events look like those after a clock was set back, but for how far apart their times are. No fix was built.
We kept the first fix, because its bug was worse: a step of the clock hid inserts that had landed in their right order. This one takes a new server, and events that overtake each other across that change.

**The test** is `debezium-old-servers-truncate-removes-a-new-servers-rows`, which is expected to fail.
