# A missed deadline of erasure was silent

**Who found it.** A review of the listed limits. A round that is merely slow fails no task, so it could pass `--erase-within` without a sign.

**The fix.** The node that collects garbage already reads every table's root. It now counts and names those whose oldest unerased removal, or whose drop, is older than the deadline, and an alert goes by that count.

**The test** is `TestAMissedDeadlineIsNamed`.

**What is left.** That count sees only the tables' own files. [Other signs](r6-what-erasure-cannot-reach.md) cover the rest.
