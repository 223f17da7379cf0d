# A late rule landed after `retain --off`

**How it showed.** A tester found it by reading the code. A request for a mistaken rule is held up, its sender gives up, and `retain --off` succeeds. The first request then arrives, and the table has a rule that expires its rows.
The same happened after a request for the rule that the table had already.

**The cause.** A late request is turned away by [the count of the rule's changes](r4-29-late-attempt-undid-a-change.md). A request that changed nothing made no version, and left the count alone.

**The fix.** A request that carries the table's present `Turntable-Generation` always makes a version. Its repeat carries the one before, and makes none.

**The test** is `TestALateRuleCannotFollowARequestThatKeptTheRule`.

**The cost** is a version for each such request. Setting a rule again also counts as setting it: the rows that are there then stay in earlier versions until they are erased.
A request without the header is as before, and so is the count before format 4, where it is not stored.

**Twins.** Other requests can change nothing too. [The verdicts](r4-35-verdicts.md#suspicions-from-a-last-reading) say why they stay as they are.
