# Three cases each compiled Go's library within their time limit

**How it showed.** On a crowded machine `one-wrong-clock-expires-young-rows` and `one-wrong-clock-stops-spark` did not end within 900 s. Nearly all of that went into compiling, on the four cores that the queue gives to compilers.

**The change.** The three cases and the errands now share one build, whose jump the environment or the linker chooses, and the runner compiles it before any case starts. Each clock jumps by as much and at the same moment as before. No limit changed.

Checked: a second reader found the same jumps at the same moments, and saw the logs of such a build a day ahead by the linker, and 600 s back by the environment. As before, no case checks that its clock has jumped.
