# Two cases relied on a restore that left rows out in silence

**`a-refused-restore-leaves-the-pack-stores-alone` and `a-second-restore-prefers-the-main-stores-history`.** To make a second history, each needed `restore b` to exit 0 on an old main store, with 1 of 21 rows.
`restore-overlooks-pack-stores-that-nothing-names` takes the same steps, and demands a refusal there. Each now adds `--failed-at 1h` to that one command, a wrong time, which leads to the same state. What they expect is unchanged.

**The errand for P46** in `parts/_errands.py` excused values under `set-aside/`. It no longer does.

Checked by someone who did not write the change: as strict. Only the step that prepares each case has changed, and the errand is stricter.
