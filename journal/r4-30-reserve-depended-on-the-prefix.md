# A cluster's prefix kept deletes out of the full store's reserve

**How it showed.** By reading: under a prefix such as `staging/` or `lake/iceberg/`, no key counted as maintenance, so [a full store](r4-30-full-store.md) could again not be emptied by deletes. The rows of engines' commits did count, and could use the reserve up.

**The cause.** `IsMaintenanceKey` looked for those folders' names anywhere in the key, and did not know `parts/`.

**The fix.** It goes by the table's own folder at the key's end. It costs nothing.

**The test.** `TestMaintenanceKeysDoNotDependOnTheClustersPrefix`.
