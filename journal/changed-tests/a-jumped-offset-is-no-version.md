# A jumped offset is no version

With `FAULTS=upgrade` and seed 1, `mixed-history-replays` called five records lost. They were sent just before the catalog first went back, and acknowledged after a restore had made their offsets jump.
The judge took those large offsets for the last release's, which spell a version. It now does that only if the *answer* came before that fault, so it excuses fewer records. The same record then keeps every promise but for a known conflict.

`mixed-history-repeats` could not be played, since the judge now demands a consumer and it had none. It has one now. No fault, limit or seed has changed in either.

Checked by someone who did not write the change: as strict. Such a record is now judged like any later one.
