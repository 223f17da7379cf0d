# A bare write that a former table remembers is refused

`TestABareWriteIsNeverCalledADuplicateWrongly` demanded that such a write lands in the new table. Four of its seven rows (`dropped`, `dropped_later`, `producer_renamed` and `producer_dropped`)
have moved to `TestABareWriteThatAFormerTableKnowsIsRefused`. That demands a 409 and no row, and then, with the generation, the same landing as before.

The model-based test repeats a refused `after=` with the generation, but only once it has given the table a namesake. Its draws and its checks are the same.

The mixed histories no longer excuse `http-write-in-two-tables-after-a-drop`.

Checked by someone who did not write the change: as strict. The four rows demand the refusal, no row, and then the former landing. One narrowing: once a table has a namesake, the model's follower begins with `where=_turntable_version.gt` in place of `after=`.
