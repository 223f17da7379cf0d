# A rule whose record a checkpoint had taken was not held

**Who found it.** The second record of clients' requests. After a stop of 17 minutes, a busy table's rows expired with no `expiry_held`.

**The cause.** The first look under a rule judges the clocks by the rule's own record. It searched only the tail for that, and otherwise trusted the present time.

**The fix.** It searches the history too, back from the head for up to a million versions. If the record is further back, trimmed or damaged, the oldest record that it has read stands in.

**Not chosen.** Saving the reading when the rule lands. The node may die between the two.

**The tests** are `a-checkpointed-rule-is-not-held-after-a-long-stop` and `TestARulesReadingIsFoundWhereverItsRecordIs`.

**What it costs.** The first look under a rule may read some history.
