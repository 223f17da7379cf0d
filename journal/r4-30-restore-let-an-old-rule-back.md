# After a restore, a late request brought an old retention rule back

**How it showed.** In [check 8](r4-35-checks.md), `errands` with seed 48302 lost rows twice (P43), each time after a restore that had lost nothing. A short rule had been lifted, and yet rows expired under it.

**The cause.** A change of the rule is [guarded against late copies](r4-29-late-attempt-undid-a-change.md) by `Root.Rules`, a count that `Turntable-Generation` includes.
A restore builds a table's root from its manifest, which did not have that count. So it began again at 0, an old header fitted once more, and the repeat of an old request set its rule again.

**The fix.** A manifest keeps the count. [An attack on restores](r4-30-attack-on-restores-in-a-row.md) found the same bug at the same time, and made the same change.
A restore also takes it from each backup, since the manifests of earlier builds lack it.

**The cost.** A few bytes in the manifest of a table whose rule has changed at format 4. The field is the root's, which every build of format 4 can read.
A restore with no backup, from a manifest that an earlier build of format 4 wrote, still starts the count again. The table's next checkpoint ends that.

**The tests.** The case `late-rule-comes-back-after-a-restore` and `TestRollKeepsTheCountOfRules` fail without the fix.

**The attack** on the part that reads the backups found nothing. It was by reading alone, since the simulator has no restores, and by someone who had not written it.
The maximum is taken for every candidate state, after the last place that replaces the root, and a repair copies it into its manifest. A count that is too high, as from a backup of an abandoned history, only refuses old headers:
the next change counts on from the root, and nothing compares the count with the history. A restore that is known to have lost a change of the rule gives the table a new generation, which no old header fits.
