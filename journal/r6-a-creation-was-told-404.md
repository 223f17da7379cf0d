# A creation beside a rename was told that there is no table

**Who found it.** The second independent test of the clients.

**The cause.** A creation that found its table there looked the name up again for its answer. It could so also have described another table, with other columns.

**The fix.** It answers with the snapshot whose columns it has compared. If the name is given up before that is read, the creation begins again, and after four tries gets 503.

**The test** is `a-creation-beside-a-rename-is-told-that-there-is-no-table`. The fix costs nothing.
