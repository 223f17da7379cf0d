# A stolen token dropped out of its descendants' lists

**Who found it.** A test of a limit that this journal had noted. After 32 rotations, `--made revoke` left a thief's token working.

**The cause.** A full list of makers dropped one that had ended, which could be the stolen one.

**The fix.** No maker is dropped. One that has ended keeps its name and 12 digits of its hash, which earlier releases can read. A token whose list would pass 32 KiB is refused.

**The tests** are `a-stolen-token-that-was-rotated-32-times-hides-what-it-made` and `TestEveryTokenOfALongSuccessionIsTracedOrNotMade`.

**What it costs.** A token can no longer make its own successor for ever. Lists that were cut earlier stay cut.
