# A failed replacement kept the old machine out

**Who found it.** The independent test of the operator's tools. The replacement of one of three catalog members exited at its start. The old machine came back, and waited for good with "too many learner members".

**The cause.** Only a member that was started with `--replace` removed an abandoned learner.

**The fix.** Any member that must copy does. As before, the learner must be at an address that is not in `--members`, and silent for 10 s.

**The test** is `a-failed-replacement-keeps-the-old-machine-out`.

**What it costs.** A replacement that is paused or cut off for 10 s while it copies may now be removed by a returning member too, and must then be started again. It has no vote, so no quorum loses anything.
