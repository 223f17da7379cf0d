# Deletes and drops each guessed where a column's values may be

**Found by** the test of each mechanism against each operation, and the test of tokens and erasure:
`a-delete-by-a-later-column-leaves-its-rescued-values`, `dropping-a-struct-leaves-its-rescued-fields`, `a-delete-overlooks-an-unfit-row-from-before-its-error-column`, `a-delete-leaves-the-customer-in-a-tombstones-key` and `a-dropped-columns-values-stay-in-the-records-keys`.

**How it showed.** A delete or a drop asked nothing, and after the deadline of erasure a reader still got the customer from a rescued field, an unfit row or a record's key.

**The cause.** A drop and a delete had a list of places each, and both went by today's columns. A delete knew nothing of rescued fields. A drop spared any column that was older than the rescue column, though a struct's fields are rescued at any age, and a column can be renamed to a name that was. Neither knew of keys and headers.

**The fix.** `Snapshot.CheckCopies` in table/copies.go has the one list, for HTTP and for engines. Each place is a set of conditions, and the caller only says whether a row that stays meets them. The same conditions are the remedy that the refusal names.

| option for rescued fields | verdict |
| --- | --- |
| Refuse every delete while any row has one | It refuses a delete by the table's first column, whose values can't be there. |
| Search the rescued objects for the column's name | It is exact, but parses every rescued object of the table for each delete. |
| **Ask about rows that have rescued fields and no value in the column,** if that is nested, renamed or newer than the rescue column | Chosen. A file's counts of nulls mostly answer it. |

**What is left.** A column counts as renamed while it has an earlier name, and it loses that once another column takes the name.
A record's key can't be dropped without its row.

**Cost.** More requests get 409 `copies_remain`, above all the drop of a column in a table whose records have keys. A delete makes up to three more searches in a table with exact bytes, and one for each rescue column. Other tables pay nothing for a delete, and two reads of one row for a drop.
