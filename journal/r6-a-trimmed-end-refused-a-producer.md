# A producer was refused once its last batch was trimmed

**Found by** the independent test of streams. A topic moved once, kafkajs wrote to the new table, and the old one was erased. Once retention had trimmed that batch's version, each new record got `INVALID_RECORD`, if the table had ever been altered.

**The cause.** [The rule for old ends](r6-an-old-end-passed-for-going-on.md) assumed that any table may have had the topic before. An end whose version could not be read then counted as from before the loss.

**The fix.** The present table may have had the topic before only if it is among the topic's former tables, or if some of those are forgotten. Names have the same rule. Where the history can be read, it still decides.

**The tests** are `a-producer-is-refused-once-its-last-batch-is-trimmed`, and for the other side `a-trimmed-end-from-before-a-topics-return-proves-nothing`.

**The cost.** A trimmed end is judged by the topic's notes. They vanish without a mark if a deleted topic makes room among 10,000, or if a restore has a broken settings log. By reading, repeats of the earlier tables' batches land again then in any case. Now so can one of a later, erased table, if the topic has returned to a table that it no longer knows of and the end there is trimmed.
