# Two rules of the combined history's judge

**What was wrong.** `holds-combined-history` failed with seed 1 for two right answers.
It demanded a conflict for a write that had [lost by `newest_by`](../r6-lost-writes-refused-statements.md) to the statement's own row. And it took "unknown topic" for a finding while its own client had dropped that table.

**The change.** A write between a statement's load and its commit passes only if it is no removal, and has a lower `newest_by` than the row of its key that the statement removes.
"Unknown topic" passes only for a table that was being dropped or renamed, or had been within 30 s. The kept record holds under these rules.

Checked: a second reader found it narrowly looser, and justified. A refused drop or rename also excuses those 30 s.
