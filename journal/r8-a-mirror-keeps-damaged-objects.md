# A mirror kept damaged objects

**Known** since the mirror was made: a sweep noticed a lost object, but damage inside one showed only at the promotion.

**The options.** To keep checksums in the index needs a new format, and misses what earlier releases have copied. To run `verify` on the copy needs its tails unpacked, and reads a whole table at once.

**The fix.** After each sweep the mirror reads one share of the copy back, chosen by the epoch and the keys' hashes. Its own objects have Zstandard's checksum, and data files that of their manifest. The rest is compared with the original. That replaces the copy only if it has the right checksum, or `verify` finds its table sound.

**The test** is `a-mirror-keeps-damaged-objects`, which also lets originals rot.

**The cost** was counted, not measured. A small copy costs up to about 32 MiB and 512 GETs every four minutes. One of over 32 GiB is read once in 5.7 days. A share whose turn falls while no mirror runs waits for the next lap.
