# An admin of one table exhausted a node with lists of empty columns

**How it showed.** 200 requests to create a table, each with 1 MB of `{}` for its columns, took a node to 1,556 MiB.

**The cause.** The body's bytes were bounded, but each three of them became a whole column before any was checked. Only the Iceberg door counted a body's values.

**The fix.** The HTTP API's JSON bodies may have 30,000 commas too, ten times what the widest table needs. The same requests now peak at 61 MiB. It costs one more pass over such a body.

**The tests.** `TestAJSONBodysValuesAreCountedBeforeItIsDecoded`, and the case `one-table-admin-kills-node-with-json`.
