# A learner that is ahead after a power cut stops the catalog (open)

**How it showed.** A tester showed it. One of three members had lost its disk, and asked for its vote. The power failed when the leader had sent it that entry, but had not written it to its own slow disk, and the third lacked it too.
All returned, and both voters waited for ever. Nothing is lost.

**The cause.** It came with [the wait for a learner that has the best log](r4-30-members-elected-without-the-best-log.md). The members can't tell this from a leader that committed the entry and came back with an old disk.

**No fix was tried,** for lack of time. The wait stays, since without it writes can be lost. Starting both voters with `--trust-disk` brought the catalog back.

**The test** is the long case `a-learner-that-is-ahead-after-a-power-cut-stops-the-catalog`, which is expected to fail.
