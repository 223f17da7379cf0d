# Python changed nested values on the way

**Who found it.** The independent test of the clients. Documents gained each other's keys, times moved, and bytes were stored as base64.

**The cause.** Arrow gives all values at one place one type, and the checks entered only plain dicts, lists and tuples.

**The fix.** Documents for a `json` column go as text. One check, `Objects`, enters every container, and compares mixed numbers with what Arrow has made of them. For dicts, `respelt` walks whatever the encoder does.

**The tests** are `python-frames-dicts-gain-each-others-fields`, `python-changes-values-in-arrays-and-keys` and `python/tests/test_random_values.py`.

**What it costs.** A pandas frame with nested objects first asks for the table's types. A body of dicts is searched once for keys that JSON has made up.
