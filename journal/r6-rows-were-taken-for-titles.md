# Rows above an empty one were taken for titles

**Who found it.** The second independent test of the clients and connectors. A sheet of words lost three of its five rows.

**The cause.** A remark beside one row made it wider than all above it, as a header is.

**The fix.** Below titles of several fields, most rows must be wider too, or have numbers or dates that begin only below the header. Otherwise `load` stops.

**The test** is `load-takes-rows-above-an-empty-one-for-titles`.

**What it costs.** A sparse table of words below such titles is refused.

**The test of this fix** found that `n/a` let a row pass for a header. Numbers below it now count only if the rows above have no column of them. See `load-takes-rows-above-a-missing-number-for-titles`.
