# An attack on saved marks, notes of pack stores and misplaced manifests

**An earlier manifest of the same table passed for the current one,** if it was put back under that one's key and had its size. Garbage collection then deleted the table's newer files.
A manifest that does not end at its root's version is now damaged, and a mark keeps that version, for some 30 bytes a table.
`TestAnEarlierManifestInThePlaceOfTheCurrentOneCostsNoFile` and `TestAnotherManifestOfTheSameTableIsDamageUntilTheRightOneIsBack` show it.

**A cluster that had left its pack stores did not note that,** if a restore took it off them or a move failed to leave its note. A later restore went by the old note, and overlooked the packs in the main store.
Nodes now note an empty list too, if the last note has another. That costs each node one listing when it starts. `TestAClusterThatHasLeftItsPackStoresNotesThat` shows it.

**A damaged note stopped a restore although it was given `--pack-stores`.** Those now overrule it: `TestGivenPackStoresOverruleADamagedNote`.

**What held.** A saved mark gives up a tail's log only after the tail is saved (`TestATailIsSavedBeforeASavedMarkGivesUpItsLog`).
By reading: a mark is saved on condition that no restore has come between, a table that it leaves out is spared, and neither a move nor an undrop makes a table refer to a closed object.
A stale node's note has the position at which its list was true, so a later one overrules it, and the rollback guard does not read notes.

A later attack on these fixes, by reading, found only [what a manifest is still known by](r4-30-misplaced-objects.md).
