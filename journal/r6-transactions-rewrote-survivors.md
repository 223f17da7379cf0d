# A transaction rewrote the rows that its delete spared

**Found by** the independent test of engines.

**How it showed.** After an append and a delete in one PyIceberg transaction, the other rows of the deleted one's file had new ids, and their null lists were empty.

**The cause.** A file that is rewritten after an append may have the engine's own rows, so none of its rows was taken for a survivor.

**The fix.** The node reads the files that the transaction appended and dropped again. Their rows count as the engine's own, and the rest may be survivors. A delete after an append takes all equal rows or none, so that is exact.

**What it costs.** Two more GETs for each append that comes before a rewrite, and one for each such file.

**The tests.** The case `pyiceberg-transaction-rewrites-the-rows-that-it-spares`, and `test_pyicebergs_random_transactions_touch_only_the_rows_that_they_name`.
