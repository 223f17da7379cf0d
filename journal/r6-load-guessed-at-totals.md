# `load` guessed at totals that it could not judge

**Found by** the independent tests of the clients and of the doors. Each row's test is its case.

| case | the cause | the fix |
| --- | --- | --- |
| `load-keeps-a-wrong-total-that-it-was-told-to-skip` | With `--skip-totals`, a first `Total weight,,90` that was no sum passed for a row. | It stops the load, unless all that it lacks is numbers. |
| `load-skips-a-customer-that-looks-like-a-subtotal`, `load-skips-a-customer-and-keeps-a-total-with-a-longer-name` | `Total Logistics,2` below `Acme,2` passed for the total of a group of one. | Such a row stops the load, unless it has a gap. |
| `load-skips-a-product-called-total-that-is-no-sum` | A name that ended in "total" and a column's first gap sufficed. | Without a sum it stops the load. |
| `load-takes-a-total-of-amounts-for-a-row` | Amounts such as `3:30` and `($11.00)` were texts, and a row with three texts was never a total. | They no longer count towards those three. Such a row needs a true sum of two rows or more, and a bare label such as `Total`: see `load-skips-a-dated-sale-of-colgate-total`. |
| `load-takes-a-row-of-pythons-csv-on-windows-for-a-note` | With CR CR LF, each row seemed to stand below an empty line. | In such a file a gap takes two. |

**The cost.** A report with such rows must be edited before it loads.

**What is left.** With `--skip-totals`, a customer called `Total Logistics` is still left out if its number is the sum of two or more rows above it. A real subtotal has the same bytes. `load-skips-a-customer-whose-count-is-a-sum` shows that.
