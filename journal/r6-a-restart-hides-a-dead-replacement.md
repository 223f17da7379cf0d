# A member's restart keeps a dead replacement from being removed

**Found by** the independent test of [the fix for a replacement that died while it copied](r6-a-replacement-that-died-while-it-copied.md). After that death, one of five members was restarted. Another then came with an empty disk, and could not return. Writes went on.

**The cause,** by reading. A plain restart does not ask for the catalog's members, so `readdress` gives the learner its predecessor's address. That is in `--members`, so the learner no longer counts as abandoned.

**It is open.** No fix was tried. `readdress` could pass over learners.

**The test** is `a-restart-makes-a-dead-replacement-block-a-members-return`, which is expected to fail.
