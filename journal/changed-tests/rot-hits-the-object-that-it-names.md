# The cases' `rot` damages the object that it names

`a-damaged-pack-keeps-anothers-deleted-values` could not be played once. `rot` looked for an object's bytes in the store's log, and took the first place that had them.
A hedged pack has the same bytes as its twin, so it damaged the twin, and its next call then failed to read that. It now takes the first such place after the object's key. No case's checks have changed.

Checked by someone who did not write the change: as strict. The damage now falls on the named object, and a search that finds nothing still fails the case.
