# Expected failures name their message, and the journal's index is generated

**The 29 cases of `expected-failures.txt`.** Each was excused for any failed `expect`, even for lost rows. Each is now excused only for a message that matches the
line `# fails:` in its header. Nothing else in them has changed. The durations of `longest-first.txt` are now the lines `# takes:`.

**`TestTheJournalsIndexListsEveryEntry`** demanded a line in the index for each entry, so 116 of 499 commits edited the index.
It now generates those lines, and demands of each entry the title that its line needs. It is no fault test.

Checked by someone who did not write the change: stricter. Each case that was listed and is still excused has a pattern that names its own bug, and no case that had to hold is excused now.
