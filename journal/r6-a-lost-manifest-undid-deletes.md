# A lost manifest undid small deletes

**Who found it.** It was [a known issue](r5-deletes-of-a-lost-manifest.md).

**The cause.** Once the packs had gone, only the manifest had the ids in its short lists of removed rows.

**The fix.** Whoever stores such a manifest also stores those ids under `removed-copies/`, before the swap. The key follows from the manifest's, so a restore never takes the ids of a checkpoint that failed, and no new format is needed. A copy that the manifest names would save the PUT while the ids stay the same, but would have to wait for format 6.

**The tests** are `TestALostManifestUndoesNoDeleteThatAnythingElseNames` and `a-lost-manifest-undoes-no-delete`.

**What it costs, and what is left.** One more small PUT for each checkpoint of a table with such rows, until they are erased. A node of an earlier release collects the copy as garbage. A table at rest gets its first copy with its next checkpoint. A list of over 8 KiB is still one object.
