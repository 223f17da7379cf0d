# Tests could take each other's ports

**Found by** CI. In one run, two tests' nodes could not start, since their ports were in use.

**The cause.** A reserved port is a lock on a file under `TMPDIR`. `.ci/run` sets that, but some tests start commands with an empty environment, and those kept their locks under `/tmp`.
One full run made about 280 lock files there. Other tests ran on the machine during the two failures, so we don't know who took those ports.

**The fix.** `.ci/run` links its folder of locks to the one under `/tmp`, so all use the same.

**No test** shows it, since it takes two random choices of one port at one moment.
