# An upgrade shut a token out of its own group

**Who found it.** The independent test of the fixes to load and tokens. The group had old offsets of a topic that was deleted before the upgrade.

**The cause.** Offsets of a forgotten topic needed the right on all tables.

**The fix.** They need it only if the group has no offsets of a known table. Otherwise those say whose it is.

**The tests:** `an-upgrade-shuts-a-token-out-of-its-own-group`.

**What it costs.** A token that may read all the known tables of a group also has its offsets of forgotten topics, as in the last release. A group with only such offsets still needs a token for all tables.
