# `load` joined rows at ditto marks, and made strings of a column with `inf`

**Who found it.** The independent test of files had the first as a lead, and that of the doors found it too. The second came from loading 255 variants of four small files, as people save them.

| how it showed | the cause | the fix |
| --- | --- | --- |
| Four rows, of which two had `"` for "as above", landed as three. | The two marks are a valid pair of quotes, and the joined row is as wide as the header. | `load` stops if a quoted field's lines would be whole rows, and either each quote stands alone or tabs separate the fields. `--keep-totals` reads them as quotes. |
| One `inf` made a new table's column of numbers a `string`, without a word. | `NaN` was among the values at which `load` asks, and infinities were not. | It asks at those too. |

**The tests** are `TestTextAsPeopleSaveIt` and `load-joins-rows-of-a-tsv-file-at-its-quotes`.

**What it costs.** A file that really has such a field, or a column that is meant as text and has only numbers and `inf`, needs a flag or its table first.

**What is left.** In a file without tabs that quotes nothing, a value that starts with a quote still joins the rows up to a later one that ends with a quote. That is what a field of several lines looks like.

## The other variants

The files were also loaded into an existing table, and one of each kind sent over HTTP. Each variant gave the clean file's rows, or a message that names the cause, or values as the file has them:

- `""` is an empty string in a `string` column, and not null.
- In a new table, Excel's serial dates are numbers, `$4.50` is text, and so are JSON's numbers in quotes.
- HTTP takes only standard CSV, so a line of totals or of bare commas is a row there.
