# Two small finds that stay open

**Found by** the independent test of streams and engines, too late for a change. No fix was tried for either, and the causes come from reading the code. Both cases are expected to fail.

- `load` joins the rows between two ditto marks if an empty line lies between them, since [it takes that line](../internal/cli/load/strays.go) for proof of a real field. The case is `load-joins-rows-at-ditto-marks-around-an-empty-line`.
- PyIceberg's second upsert in a transaction gets 400 if it replaces all that the first has inserted. A transaction's own rows count only if a file was rewritten. The case is `pyiceberg-upsert-of-a-transactions-own-row-is-refused`.
