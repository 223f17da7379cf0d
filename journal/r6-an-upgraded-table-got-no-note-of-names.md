# An upgraded table never got its note of names

**Who found it.** An independent test of the operator's tools.

**How it showed.** In a cluster with over 4,096 renames before its upgrade, a restore without a backup made every table refuse new producers.

**The cause.** A table's first [note of names](r6-a-trimmed-history-hid-former-names.md) came only from the catalog, which had forgotten some.

**The fix.** The checkpoint then searches the table's history, if that is whole and has at most 65,536 versions.

**The test** is `an-upgraded-table-never-gets-its-note-of-names`.

**The cost, and what is left.** One such checkpoint waits for the search. In such a cluster, an altered table whose history is longer or already trimmed still gets no note.

An independent test of the fixes found that the erasure of such a table then marked all names for good. This fix covers that too (`an-upgraded-tables-erasure-spoils-every-later-restore`).
It then found the same for a table that was already dropped at the upgrade, which gets no checkpoint. So erasure searches the history too (`a-table-dropped-before-an-upgrade-spoils-every-later-restore`).
