# One path for removals

**The problem.** Delete, expiry, purge, edit and settlement each put together their own bounds and tombstones around `commit`, whose nil arguments chose the mode.
Expiry cut its rows at four million keys and the purge did not. Nothing counted the memory of open files of tombstones. Five bugs came of that.

**The design.** A `removal` (internal/write/remove/removal.go) is one version on its way. `prepare` derives all that follows from its rows, before the first attempt and after each catch-up: the partitions' starts and the tombstones.
Expiries and purges share `inSteps`. A step is what `FirstKeys` has noted, so the set of keys has no bound of its own that could drop one, and `FindUnwritten` panics without it.

| memory of tombstones | verdict |
| --- | --- |
| Finish the largest open file when the room is short | Tried by a tester: peaks of 702 to 776 MiB. But files get small, so a delete over 64 partitions would pass 1,024 files at about four million keys, against 134 million. |
| Drop open files when the room is short, and read their rows again | By reasoning, each row would be encoded 2.7 times. |
| **Measure each partition's keys first, and read once for each group of partitions that fits** | Chosen. Files and limits stay as they were. It costs one more read of the keys, and one for each 64 MiB of open files. |

The measurement also lets a removal wait for memory while it holds no read. It keeps that memory until it lands, or writers would wait for it during a hold.

**Cost.** On a busy machine, a purge of 4.1 million keys took 12 s in eight versions, against 8 s in one. A purge is no longer atomic, which Kafka's is not across partitions either.
