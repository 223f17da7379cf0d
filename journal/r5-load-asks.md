# `load` finds a file's layout, and asks about its values

## The problem

Seven cases showed `load` exiting with 0 after it had misread a file: `1.200` grams as 1.2, a first row as the header, a total and empty rows as data,
day-first dates as strings, spaces as part of every value, and Parquet times of 12 bytes in 2254. A file whose every row was corrected landed twice.
Seven more showed ordinary text files that it refused.

## Layout is found, and values are asked about

A file's layout (line ends, delimiter, titles, spaces and trailing delimiters) shows in its first lines, and a wrong choice fails loudly on the next row.
So `layout.go` tries each delimiter on the first 200 records, and takes the one under which most rows are as wide as the header. A tie stops the load.

For the decimal mark and the order of day and month there were two options.

| option | why, or why not |
| --- | --- |
| Infer them, where some value such as `13/01/2027` decides | The deciding value may come after earlier pieces have landed, and a job would work on the 13th and stop on the 1st. Not built. |
| Never infer them, and name the flag that fits the values | Chosen. A value's meaning depends only on the flags and its column's type, so a second run sends the same bytes. |

`1.200` is the hard one, since it is also a plain number. Asking about it always would stop every clean file with three decimals. So a file with commas between its fields is
taken at its word, unless the column is a whole-number one, has `80` beside `1.200`, or another column has `4,50`. A file with another delimiter must show a number that can only have a decimal point.

Nothing is dropped on one sign alone. A title must be narrower than the header and set apart from it; taking any narrow first line would turn `name / Smith, Anna / Jones, Bob` into two columns.
A total stops the load rather than being dropped, since a customer can be called Total. What is passed over is counted on standard error.

What no rule can see: a file without a header whose values are all plain words reads like one with a header.

## One rule for a path with other contents

Notes used to hold samples of a file's first and last rows and hashes of its columns' names, to guess whether new contents were a correction.
A file with every row corrected shares nothing with its former self, so no sample can work. Now the note has a hash of the file, and other contents stop the load until the user says `--new` or `--same-file`.
`hasAny`, `fields.go` and the samples of last rows went. The sample of first rows stays for pipes and copies elsewhere, which have no path to go by.

- `--new` keeps the usual series unless rows have landed under it. Then it derives another, and notes that before the first write, so the command can still be repeated.
- `--same-file` passes over as many rows as the last load had, once the cluster has confirmed that load's last write. So a grown log loads its new rows. It says that changes to earlier rows are not loaded.

## What `08d015a` loaded

It left no notes, and no mark on the types that it inferred. So no type now changes a value without `--allow-rounding`, whoever chose it.
And the first unknown file is asked about if the table's history has a load without a note. Asking every time was rejected, because a pipe of `52f489f5` looks the same in the history, and would stop that table's jobs for good.
After that one answer, or with a token that may not read the history, only the probe for other quotes is left. The changelog says to load such files again unchanged.

## Variants

Five small samples were saved again in 286 ways. That found padded files whose quoted fields have no space, `.tsv` files with other delimiters, `#` lines above a header,
and columns that became strings because of one `(0.5)` or `−0.5`. Left as they are: a spreadsheet's serial dates, which are just numbers, columns of only `$4.50`, and JSON's strings.

Three new samples, in 177 ways, found one more silent misread: a padded file kept its spaces if a quoted field without a space had a doubled quote. JSON below a comment also got an error about CSV. Both are mended.
