# An earlier format's note passed for a lost one

**Who found it.** The independent test of the operator's tools. An upgraded cluster lost its catalog and the store's notes of format 6. `restore` went back to format 5 without a word, an old node joined, and a late row brought a removed key back.

**The cause.** An upgrade left the note of format 5 in the store, so the restore did not see that one was missing.

**The fix.** Whoever notes that a format is reached deletes the notes of earlier ones. If the new note is then lost, the restore goes on at the newest format, and with an earlier backup it asks first.

**The tests** are `TestAnEarlierFormatsNoteDoesNotPassForALostOne` and `a-lost-format-note-undoes-an-upgrade`.

**What it costs.** One listing when a cluster is made, upgraded or restored, and one deletion. If that fails, the earlier note stays until the next of those.
