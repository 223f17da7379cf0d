# A transaction's appends landed in reverse

**Found by** the independent test of engines.

**How it showed.** PyIceberg appended three states of one key in a transaction, and the table kept the first.

**The cause.** Files landed in the order of the manifest list, which has the newest first.

**The fix.** They are sorted by the snapshot that added them.

**The tests.** The case `pyiceberg-transaction-keeps-a-keys-first-row`, and `test_transactions.py` for all three engines.
