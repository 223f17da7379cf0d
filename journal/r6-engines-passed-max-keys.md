# Engines added keys beyond `--max-keys`

**Found by** the independent test of engines.

**How it showed.** DuckDB's INSERT landed in a table that refused writes over HTTP. An engine could also set `turntable.too-many-keys`.

**The cause.** The Iceberg endpoint never asked.

**The fix.** A commit that adds rows to a full table gets the same 400, and so does a change of that property.

**The tests.** The case `engines-add-keys-beyond-the-limit`.
