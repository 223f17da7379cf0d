# Two tests also lose the copy of a manifest's removed ids

`TestDeletedRowsThatAreBackDoNotHideLostOnes` and `TestALostManifestUndoesNoDeleteThatAnythingElseNames` need a store in which nothing else has the ids of a lost manifest's deletes.
Those now have [a copy](../r6-a-lost-manifest-undid-deletes.md), so both tests remove that too. Their assertions are unchanged, and the second has a new variant in which only the copy is left.
