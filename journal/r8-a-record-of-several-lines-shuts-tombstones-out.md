# A record of several lines shut a topic's tombstones out

**Found by** `holds-combined-history`, which failed with 7,683 refused records once [topics had one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md). The first guess was that it lacked the upgrade step.

**Cause.** Its keys are objects, which need no step. But each row of a record was held to the record's one key, so any record with two different rows counted as miskeyed.
No setting helped: the default and `none` then refuse tombstones, and `object` refuses such records.

**Fix.** Only a record's first row is held to its key. To accept a match with any row would let more producers through, and also more keys that name something else.

**Tests.** `a-record-of-several-lines-shuts-tombstones-out`, and that history, unchanged. It costs nothing.
