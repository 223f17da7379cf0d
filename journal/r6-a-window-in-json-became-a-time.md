# A delivery window in JSON became a time with a zone

**Who found it.** The second independent test of the clients and connectors. `2027-01-05 13:00-17:00` was stored as 06:00 of the next day.

**The cause.** Only CSV's inference looked for spans.

**The fix.** The check is now where both formats pass.

**The test** is `load-takes-a-delivery-window-in-json-for-a-time-with-a-zone`.

**What it costs.** Such a file needs its table made first.
