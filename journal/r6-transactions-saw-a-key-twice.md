# A transaction on a keyed table lost its INSERT

**Found by** the independent test of engines.

**How it showed.** DuckDB inserted a row for a key that had one, and then updated or deleted in the same transaction. The old row came back.

**The cause.** The engine knows nothing of the key, so its later statement saw both rows.

**The fix.** For each statement that removes rows after another has added some, the node works out the state that it read. If that had a key twice, the commit gets 400. To refuse every removal after an addition would also have refused a transfer between two keys.

**What it costs.** One read of all keys for each such statement, of which there may be 64.

**What is left.** A SELECT inside the transaction still sees both rows. It sends no request.

**The tests.** The cases `transaction-on-a-keyed-table-loses-its-insert` and `transaction-on-a-keyed-table-brings-a-replaced-row-back`, and `test_duckdbs_transaction_is_refused_only_if_it_saw_a_key_twice`.
