# Totals, footers, titles and repeated headers were misread

**Who found it.** The independent test of files. They landed as rows, or made strings of numbers. The title `depot,Leeds` was taken for the header.

**The cause.** A total needed an exact sum and no other text. Footers were unknown. A second header was looked for only in the first 200 lines, and the first line that named any column was the header.

**The fix.** Totals may be counts, amounts of money, rounded sums and subtotals. Every row is compared with the header. A footer or a second table stops the load. The header is the line that names the most columns.

**The tests.** `load-takes-a-spreadsheets-totals-for-rows`, `load-takes-a-footer-for-a-row`, `load-takes-a-repeated-header-for-a-row`, `load-takes-a-title-that-names-a-column-for-the-header` and `TestTextAsPeopleSaveIt`.

**What it costs, and what is left.** More work for each row. A footer of one word, or of two with no empty row above it, looks like a row with nulls, and lands.
