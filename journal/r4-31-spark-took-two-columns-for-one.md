# Spark took two columns for one

**How it showed.** A tester found it. A table had the columns `sinir` and `sınır`, with a dotless i. Spark's `UPDATE SET sinir = 5` overwrote both. The same held for the two spellings of `µg`.

**The cause.** Names had to differ in lower case. Spark compares them as Java's `equalsIgnoreCase` does, which takes more letters for the same.

**The fix.** A new table, a new column and a rename are refused if they make such a pair. For a table that has one already, Spark's commits are refused until a column is renamed, and so is a file of Spark's with both names.

**The tests** are the case `spark-copies-a-column-into-its-twin` and `TestNamesThatJavaTakesForOneAreRefused`.

**The cost.** Such pairs can no longer be made, and repeating the `PUT` that made such a table gets 400. Spark's reads of a table that has one may still take one column for the other.
