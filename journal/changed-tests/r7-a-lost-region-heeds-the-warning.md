# The lost region's clients heed the restore's warning

`a-lost-region-costs-no-write-that-is-sent-again` failed once on a crowded machine, with the first writes of `by_key` there twice. One of its random copies lacked an older manifest, and the version log could not stand in.
The restore said so: it gave `resend_unknown`, and warned that "a repeat of a write up to there may land again". [The manual](../../docs/reference/restore.md#sending-writes-again) says not to send those. The case sent everything.

It now leaves out the writes whose rows have survived in the versions that the warning names, and only if the restore gives no time. All lost writes and all later ones are sent again as before, and each must be there exactly once. With `resend_from`, nothing has changed.

Copies that were made to lack their first manifests and early packs failed the old check, and pass the new one.

A second reader found it as strict as before for all that the manual promises.
