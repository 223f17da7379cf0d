# Load took the end of a span for a zone

**Who found it.** The independent test of the fixes to load and tokens. `2027-01-05 13:00-17:00` was stored as another time.

**The cause.** Nodes take that spelling for a time with a zone, and `load` had begun to respell more like it.

**The fix.** The newer respellings leave such a value alone. If a new column would still be a `timestamptz`, `load` stops.

**The tests.** `load-takes-a-delivery-window-for-a-time-with-a-zone`.

**What it costs, and what is left.** Real times with a space, no seconds and a western zone need their table created first.
