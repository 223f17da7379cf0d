# Files of one column gained rows or a column

**Who found it.** The independent test of the interfaces. CR CR LF gave a null after each line, and `1,5` was split under `--no-header --decimal-comma`.

**The cause.** CR CR LF counted as two line ends. The choice of separator ignored the flag.

**The fix.** In one column it is one line end. If every line is a number with a decimal comma, `load` asks for `--delimiter`.

**The tests.** `load-adds-a-null-row-for-each-line-from-pythons-csv-on-windows` and `load-splits-a-column-at-its-decimal-comma`.

**What it costs, and what is left.** Such a file that was loaded before is refused when it is loaded again.
