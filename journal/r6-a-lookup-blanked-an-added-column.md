# A lookup gave null for a value in an added column

**Who found it.** The independent tests of the core and of keyed tables. After a slow lookup beside an added column, that node answered with null for up to 30 minutes.

**The cause.** The slow lookup went on in a newer file, and cached its rows with the columns that it had begun with. The cache's key was the generation, which an added column keeps.

**The fix.** `table.Shape` also has the last field's id. It is the row cache's key, and consumers' logs compare it. Followers' feeds have the columns themselves in their key, and Iceberg's schema ids are stored, so those stay as they are.

**The tests** are `slow-lookup-blanks-an-added-column` and those of `rowcache`.

**What it costs.** After a column is added, a table's rows are cached anew.
