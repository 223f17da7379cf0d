# The mixed history waits for its unnamed writes

The unnamed writer's process could end while an attempt was under way, which then had no record. It now waits for them, within the time that every client has to finish.
A failure of P19 also shows the status of each attempt. No limit, load, seed or check has changed.

Both changes are the ones that [the independent check](../r5-third-check.md#after-the-last-fixes) asked for.
An independent check of `e2136dd8` read them, and found the test as strict as before.
