# One 400 let a mirror undo its promotion

**Found by** reading the code against S3's documents. The store answered one PUT of the head with a 400 from KMS. The mirror's next arrived after the promotion and undid it, and its sweep deleted the new cluster's files.

**The cause.** `Replace` took any 400 to mean that the store has no conditions, and sent a plain PUT. It did so for a damaged object too.

**The fix.** `Replace` never sends a plain PUT, and returns `ErrNoConditions` instead. Only the publisher falls back, for its version hint.

**The tests** are `a-refused-put-lets-a-mirror-undo-its-promotion` and `TestAReplacementIsNeverSentWithoutItsCondition`.

**The cost.** A rehearsal's store must have conditional PUTs too.
