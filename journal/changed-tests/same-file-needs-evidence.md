# `--same-file` needs evidence, and a header needs a column

- `testLoadOfAPathWithOtherContents` demanded that the rows 10, 20, 30 were passed over as a correction of 1, 2, 3, which nothing shows. It now corrects them to 10, 20, 3, and also demands that six files which do not begin with the earlier rows are refused.
- Two bodies of `TestCSVIsRescuedAsStrings` had a header that names no column, which is now refused. Each has gained an empty known column, and must give the same error as before.
- `testLoadOfParquetWithABadRow` demanded that a late infinity left a new table half loaded. It now demands that no table is left, and then plays the same steps in a table that exists.
- The model-based test sent `25.000` in CSV to a column of whole numbers, and demanded 25. It now sends `25.0000` there, with the same seeds and draws.
