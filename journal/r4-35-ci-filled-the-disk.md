# CI ran out of disk, and then out of time

**How it showed.** A commit that had passed CI an hour before did not end within 90 minutes. The planted bugs did not compile ("no space left on device"), and each later test waited for its time limit.

**The cause.** The machine still had 44 GB of Go's build cache and 23 GB of scratch files from earlier work. A run with a cold cache took up to 23 GB more: 9.5 of cache, half of it for the planted bugs,
3 of engines and clients, and 10 of temporary files, 4 of which pytest kept from tests that had passed.

**The fix.** `.ci/run` empties the build cache if less than 30 GB is free, and removes its own temporary files. pytest keeps only the data of tests that fail.

**The test.** None: it is the script that runs the tests. **The cost.** A cold cache adds about two minutes.
