# Each kind of object is lost, damaged and withheld in turn

**Found by** the independent test of the operator's tools: `verify` and `restore` each listed the kinds by hand, and missed the newest.

**The fix.** Garbage collection goes by `Manifest.Objects`. `verify` now also looks for whatever in that list no check has asked for, and a restore names whatever in it is missing and was not dealt with.
Garbage collection's listing has lost lookup indexes, live copies, sorted copies and copies of removed ids made again. That also gives an earlier release's manifest its copy of those ids.

**The tests** are `holds-each-kind-can-be-lost`, `-damaged` and `-withheld`, for 29 kinds. A key in their cluster's store, or a row of `docs/reference/storage.md`, fails them unless `parts/_kinds.py` has an answer for it.
Twelve more entries there have only a reason, since they take an engine, pack stores or another fault.

**What they found.** Without the one empty object under `formats/`, `verify`, `backup` and `restore` took the store for that of format 2, and refused it.
Markers with counts now show that the note is lost, and the catalog or else the newest format counts. A starting node puts the note back.

**What is left.** Only engines read a sorted copy's rows, or a plain table's live copy. So one that is damaged, and not missing, stays until an operator deletes it (`a-damaged-sorted-copy-waits-for-an-operator`).
`verify` reads none of the objects that are published for engines.

**The history has one copy,** as the rows have. Its loss is named, and no repeat lands before an operator accepts that. [A second copy was tried.](r6-a-second-copy-of-the-history.md)

**If the catalog is lost together with the note of the format,** [the restore asks first](r6-a-restore-guessed-the-format.md).
