# A restore sets little aside, and nodes delete it in time

Copying every recent pack kept writes down for minutes after a lost catalog, and the copies outlived `--erase-within`.

## The time

`lost-catalog-stops-writes-for-minutes` leaves about 14,000 packs, on a store as slow as S3. One write that was under way made a restore copy them all before any node might start.
Each row is one run on a shared machine, the last at a load average of up to 145 on 32 cores.

| build | the refused run | the run with `--accept-loss` | writes again after |
| --- | --- | --- | --- |
| before | 29 s | cut off at 60 s in all | |
| 128 reads at once in place of 32, and packs that known writes fill are neither read nor copied | 13 s | cut off at 60 s in all | |
| and packs that have only copies of known writes are not copied | 12 s | 20 s | 34 s |

The second row was a wrong guess: that nearly every pack is filled by the writes that the log places in it. Uploaders send early copies at this load, so 13,910 packs were left.
A copy is now known by its length and checksum. That decides only what is set aside. Whether a restore refuses is still decided by counting rows, now without those that the log places.

Copying after the nodes have started was rejected, since their garbage collection would race it.
What is left is one GET for each part of the log, each write of a tail and each pack, so it still grows with the load. The needless refusal is there too.

## The leak

| option | why, or why not |
| --- | --- |
| Ask the operator whether the copies expire | The default would still leak or lose. |
| Delete each copy by the age of its original | Strict, but the only copy of a week-old file would go within minutes. |
| Delete the folder after `--erase-within` | Rows that were deleted before the restore would outlive their deadline. |
| **Delete it after half a period of erasure** | Chosen. A row waits up to two of three periods for its round, and a dropped table three quarters of the deadline. |

It is late only for rows whose round had already run for half a period at the restore. Earlier releases promised to leave their folders alone, so the new ones have another name, and `verify` fails on an old one.
