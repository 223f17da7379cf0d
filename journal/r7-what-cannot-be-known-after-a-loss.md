# Four listed bugs that no design can fix

Each was on the list of known losses and wrong answers. Each proof gives two histories that leave the same bytes, and for which the right answers differ. [Guarantees](../docs/guarantees.md#what-everything-assumes) now has their assumptions.

## The catalog and the store both lose the last moment

The tests are `TestALostLastPackThatNothingNamesIsExpectedToGoUnnoticed` and `a-pack-vanishes-with-the-catalogs-last-moment`.

In history A, a write is uploaded, swapped and acknowledged. Then all nodes die, the catalog loses that swap, and the store loses every object since the upload began. In history B the write is never sent, and the nodes die at the same moment.
Nodes have no disk, so all that is left is the catalog and the store, which are the same in both. Whatever names a loss after A names one after B, which is every plain crash.

**The check.** The tests lose only one object, so a second PUT before each acknowledgment would let a restore notice those very runs. That was the obvious objection. But it brings back no row, unless it is a second copy, which pack stores already offer.
And the argument holds for any number of objects, since a store that goes back loses the newest first. So the proof is of the general fault, and not of the tests' one object. What can be known is how far the evidence reaches, and that is `resend_from`.
From 3 s after the write on, a marker names the log's part, and the loss of that one object is noticed.

## Every copy of a delete's ids is lost

The test is `TestALostManifestUndoesNoDeleteThatAnythingElseNames`, in its last variant.

A table has rows x and y in one data file. History A deletes x and history B deletes y. A delete changes no data file, and its conditions are stored nowhere, since they may be personal data. Only its ids tell A from B.
Those are in the catalog's record, the version log, the manifest, and the manifest's copy of its ids. Once the first two are collected and the last two lost, the rest is the same but for random names. So a restore that is right for A is wrong for B.

**The check.** The count of rows does survive, so the restore knows that one deleted row is back. It says so, and refuses without `--accept-loss`. A live copy for engines would tell, but is written only once a tenth of a file is deleted. More copies move the bound, and don't remove it.

## Records that were trimmed before their partitions were noted

The test is `TestTrimmedRecordsFromBeforeAnUpgradeAreExpectedToCountForEveryPartition`.

A table receives one record, and retention trims it from the history at a format that keeps no ends. In history A it was in partition 0, and in B in partition 1. The manifests have the same counts, and the dedup index has only hashes of names.
A consumer of partition 0 then asks for offset 0. After A it has missed a record, and must be told. After B it has missed nothing. One answer must serve both, and the error is the one that hides no loss.

**The check.** A hash of a stream's name could be tested against every producer id and partition. But writes over HTTP have names that can't be enumerated, and keys leave the index after 15 minutes, so those histories stay alike.
