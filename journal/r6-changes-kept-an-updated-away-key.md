# A keyed table's changes kept a key that a statement had deleted

**Found by** the independent test of keyed tables.

**How it showed.** After a transaction that deleted one key and inserted another, `after=0` still had the first. An UPDATE of the key, or to a lower `newest_by`, did the same.

**The cause.** The rows that a version of the kind `update` removed were never left out.

**The fix.** They count as deleted, unless that version brings a row of their key that wins over them.

**What it costs.** A read of changes that span an update reads their keys twice more.

**The tests.** The case `changes-keep-a-key-that-a-statement-deleted`, and `test_a_keyed_tables_changes_lead_to_its_rows_after_an_update`.
