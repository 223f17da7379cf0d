# The combined history blamed nodes for what its model could not know

With the seed 90109 and `ERASE_WITHIN=70`, it reported `group-passed-over-rows` and five other kinds of finding. The judge was wrong in two ways.

**The model had ended early.** The scribe of `rolling` was held up for ten seconds, got 410, and could not go on. So the model ended at version 914 of 5774, and took its rows to last for ever.
Each of the five positions that the finding names had expired by version 1071, over a second before the group got there.
The judge now excuses a missing row only if a version beyond the model may have removed it: by an expiry's time or a delete's or statement's filter, and in a keyed table by any. A model that reaches its table's head judges as before.

**An audit could come after an erasure.** It read with `partial=true`, so it lacked rows that had expired in later versions. It now reads without that, and gets 410 instead. The judge then stops before that expiry, as it did for any without an audit.

Two checks are new.

- kafka-python's errors were only counted. Each is now a finding, but for a failed connection during a fault or within 30 s of one. The three kept records have 19, all of that kind.
- Offsets were compared only modulo a million, so no jump could fail. Now none may come before a table's first restore, and between two restores all offsets must have jumped equally, and no less than before.

No load, timing or seed has changed.

Checked: a second reader found it as strict where the model reaches the head, and stricter in its two new checks. Where the model ends early it is looser, and rightly so, but a keyed table's missing rows are then all excused.
Nothing fails a run whose model ends early, or whose audits come late, so such a pass checks less.
