# A replayed stream lost its rows to a dropped table

**Found by** the third independent test of engines.

**How it showed.** A table was dropped and made anew, and its stream was replayed from an older checkpoint. The batches were acknowledged, and landed nowhere. No release had this.

**The cause.** Any micro-batch that [a former table had](r6-micro-batch-in-two-tables.md) was taken for a restart's repeat.

**The fix.** A dropped table counts as lacking the batch, as an erased one does. In a renamed table, only the query's last batch is a repeat. An earlier one gets 400, since the replay may be meant to fill the new table.

**What it costs.** A batch that is found in a former table takes one more read of the catalog and of the dedup index. After an undrop, both tables have the replayed rows.

**The tests.** The case `a-replayed-stream-loses-its-rows-to-a-dropped-table`, `TestAMicroBatchIsLookedForInTheTablesThatHadItsTablesName`, and the test of a replay in `test_sinks.py`.
