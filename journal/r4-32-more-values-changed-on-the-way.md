# More values were changed on their way in

About 70 kinds of Python value went to each of the 13 types, with and without `divert`. Sixty Parquet files from PyArrow and Polars, with all their encodings, came back exactly. These did not:

| how it showed | the fix |
| --- | --- |
| Go's `Append` stored a `[]byte` as base64 in a `string` column. Drivers of `database/sql` give text so. | It is refused, as in Python. |
| Go's `Append` moved an old time by the seconds of its zone's offset. | It is refused. |
| pandas' month 2026-01 became 672, from a frame and from Parquet. In Parquet a duration lost its unit, and Polars' Int128 became bytes. | They are refused. |
| A category hid its times' zone, from a frame and from Parquet, so they went into a `timestamp` shifted. | It is checked as any other column. |
| After a `groupby`, the key was in the index, and its column was null. | It is refused if the table has a column of that name. |
| A `float16` or `longdouble` beside an integer lost its fraction. | It is refused. |
| NumPy's nanoseconds were dropped from a `string` or `json`. | They are sent. |
| A frame's first pieces had landed, and Python raised `Unavailable`, which says that nothing has. | The question before the last piece fails as a piece does, with `OutcomeUnknown`. |

**The cause.** Each library converts without an error, and the result is valid.

**The cost.** One more request for a Go `Append` with bytes, and for a frame with a named index. Go looks at each row's fields. Some files and frames must be converted first, and the repeat of a write with NumPy's nanoseconds that an earlier client sent gets 422.

**The tests.** `TestAppendRefusesBytesForAStringAndAnOffsetWithSeconds`, the last six of `python/tests/test_exact.py`, and the case `load-misreads-what-arrow-only-notes`.
