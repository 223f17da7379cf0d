# The clients changed values before a node could refuse them

**How it showed.** Polars' UUIDs became memory addresses, a time after a date lost its hour, bytes became base64 in a string column, and Go replaced invalid UTF-8. Arrow's uuid could land in a string as 16 raw bytes.

**The cause.** Each library converts what it is given without an error, and the result is valid.

**The fix.** The clients refuse those values and name them, and a node spells a uuid out.
The cost: Python asks for the columns before it sends dicts that hold bytes, and Go looks through a row whose JSON is suspect.

**The tests.** `python/tests/test_exact.py`, `TestAppendSendsEachValueAsItIsOrRefuses`, and the cases `python-polars-objects-stored-as-pointers`, `python-mixed-object-column-changes-values`, `python-divert-changes-a-frames-values` and `go-append-replaces-invalid-utf8`.

**The attack.** The tests fail without the fix. Go still replaced invalid UTF-8 that came from a `MarshalText`, which is now refused. Nine mixes of NumPy's widths in one column were kept or refused.
