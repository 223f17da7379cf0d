# Equal writes without an index

`TestEqualWritesAreNotTakenForCopiesOfOne` has packs without an index, as format 4 stores them, but its store claimed the newest format. There its first case demanded that a restore take an unnamed write for a copy, which [can hide a loss](../r8-an-unnamed-write-passed-for-a-copy.md).
It now runs at format 4, with the same cases. `TestAWriteThatNoIndexNamesIsNotTakenForACopy` and `TestAPacksIndexTellsAnEqualWriteFromACopy` cover the later formats.

A second reading found the same five cases with the same demands. At the newest format a refusal is now demanded where a guess was, which is stricter.
