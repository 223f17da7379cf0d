# A write that no index names passed for a hedged copy

- **Found by** a reading of [what an earlier fix had left](r6-an-equal-write-passed-for-a-copy.md).
- **It showed** in a restore that counts rows, after a hole in the log. One node had uploaded the same rows twice at one position, and the lost write had gone outside a lane. The restore named no loss.
- **Cause.** Only the writes in a lane are in a pack's index. Any other with a restored write's bytes was taken for its copy.

| option | verdict |
| --- | --- |
| Name every write in the index | Exact, but every pack outside a lane changes, it needs a format, and it does nothing for the packs that are stored. Not built. |
| Give a pack another prefix when it has a new unnamed write | Still misses one if both first uploads fail. Not built. |
| **From format 5 on, count a write as a copy only if the index says so** | Chosen. Nearly all writes are in an index there, and the count runs only after a loss or a hole in the log. |

- **Test.** `TestAWriteThatNoIndexNamesIsNotTakenForACopy`.
- **Cost.** None for writes. After a hole in the log, a real hedged copy of a write outside a lane now makes the restore ask for `--accept-loss`, as a copy at another position already did.
- **A cluster without a settings log** also counts rows, as in its first seconds. There the rule refused a sound restore after any hedged upload: `TestAConfinedTokenStaysSoAfterARestore` failed in 2 of 50 runs. So it applies only once the log has begun (`TestAHedgedUploadOfAClusterWithoutALogYetIsNoLoss`), and the first test now has a hole in that log.
- **What is left.** At format 4 every restore counts and no pack has an index, so both histories leave the very same objects. To count all copies there would refuse every restore after a hedged upload.
  `TestEqualWritesAreNotTakenForCopiesOfOne/a_copy` shows it.
