# A retry landed in two tables

**How it showed.** An answer was lost, and the table was renamed and created anew before the retry. The rows were then in both tables. A repeated delete emptied the new one.

**The cause.** A write named its table only by name, and a new table's dedup index knows nothing of the old one's.

**The fix.** Both clients tie a write to a generation, in which alone it lands. Once that is over, the node asks that generation's table, and the answer is final: a duplicate, or free to be sent anew.
A request without a generation is a repeat only if a table that was renamed remembers its key and body from when it had the name. That is the one exception to "a new table knows none of the old one's names".
Anything wider would call new writes duplicates. So a bare repeat after a drop, or under a producer's sequence, still lands in the new table: it cannot be told from a new write.

A client's first write to a table costs one more round trip, and each alteration costs it one refused attempt. A node's first keyed write to a table reads the catalog once more.
For 41 minutes after a name has changed hands, each keyed write to it asks the former tables first.

**The tests.** The cases `client-retry-lands-in-two-tables`, `retried-write-lands-in-two-tables` and `repeated-delete-empties-the-next-table`; test/repeats/tables_test.go and python/tests/test_repeats.py,
which also check that a new write is never called a duplicate.

**The attack.** It found [a false duplicate](r4-29-former-table-swallowed-a-new-write.md) and [conflicts that reached the caller](r4-29-clients-saw-conflicts.md). Both are fixed.

**What stays open.** The cases `bare-repeat-lands-in-the-next-table` and `bare-retry-after-a-drop-lands-in-two-tables` are expected to fail.
Refusing a bare write that a former table knows was built, and both held. But a sender that drops its table and sends its rows again was then refused too, and an earlier release's client can't add the header.
That breaks the promise that a new table knows none of the old one's names (`TestABareWriteIsNeverCalledADuplicateWrongly`), with no fault at all, so it was undone.
The two senders' bytes are the same, and no node knows whether the first answer arrived. So no answer keeps both promises.
