# Erasure leaves a partition's value in the notes of `load`

**Found by** the trial as a data engineer. A customer's name was only in a directory, `customer=NAME`. Long after its rows were erased, the store still had it.

**The cause.** A load's note had the file's whole path.

**The fix.** The note has a hash in place of each partition's value. A note is compared only with loads of the same partitions, so the later load puts its own directories back.

**Cost.** None that was measured. An earlier `load` takes such a file for one that has moved, and may ask for `--same-file`. A note that is stored already keeps its path until a later load replaces it.

**The test** is `erasure-leaves-a-partitions-value-in-loads-notes`.
