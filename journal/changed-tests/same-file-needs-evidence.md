# `--same-file` needs evidence, and a header needs a column

- `testLoadOfAPathWithOtherContents` demanded that the rows 10, 20, 30 were passed over as a correction of 1, 2, 3, which nothing shows. It now corrects them to 10, 20, 3, and also demands that six files which do not begin with the earlier rows are refused.
- Two bodies of `TestCSVIsRescuedAsStrings` had a header that names no column, which is now refused. Each has gained an empty known column, and must give the same error as before.
- `testLoadOfParquetWithABadRow` demanded that a late infinity left a new table half loaded. It now demands that no table is left, and then plays the same steps in a table that exists.
- The model-based test sent `25.000` in CSV to a column of whole numbers, and demanded 25. It now sends `25.0000` there, with the same seeds and draws.

**Checked by someone who did not write the change:** by reading, all four are as strict as before, and the first and third are stricter. The half-loaded new table was really wrong, since the manual said that `load` reads a file to its end first.
The two rescue bodies were not wrong, but their headers were incidental, and they demand the same errors. The other two follow a change of the contract. The old manual promised that `--same-file` passes over as many rows whatever they hold, which could lose rows.
It was unclear on a bare `25.000` in CSV, since it took `12.0` and refused `"1.000"`. Both now refuse input that worked, and the changelog should say so.
