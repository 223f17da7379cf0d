# A follower gained columns when it asked again

**Who found it.** The independent test of files. Rows came without an added column, and after a quiet moment with it.

**The cause.** Each new stream has the table's present columns.

**The fix.** Both clients keep to the columns of the first row that they yield. Naming those in the request was rejected, since a wide table's URL would pass proxies' limits.

**The tests** are `python-follower-gains-a-column-after-a-quiet-moment` and `TestAFollowerGainsNoColumnWhenItChangesNodes`.

**What it costs.** Once a stream has an added column, the client cuts it out of each row.
