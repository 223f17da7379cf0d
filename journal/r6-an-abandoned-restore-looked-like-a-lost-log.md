# An abandoned restore made the next see a lost log

**Who found it.** The second independent test of the operator's tools. A restore was killed after its note, and the nodes went on. A later one refused a sound store with "a part of the version log is lost".

**The cause.** Every note counted as a restore, so later markers were taken to be of that restore's history, in which the log had no parts.

**The fix.** Only a [finished restore](r6-an-abandoned-restore-outranked-later-writes.md) has a note that counts. For the notes of earlier releases, `findHole` also takes a marker's restore from the marker's own history.

**The test** is `an-abandoned-restore-makes-the-next-see-a-lost-log`.

**What it costs.** Nothing.
