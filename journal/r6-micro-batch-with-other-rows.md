# A micro-batch with other rows was acknowledged and dropped

**Found by** the test of the listed bugs.

**How it showed.** Spark's checkpoint came back from an older copy. It planned a batch anew with a further file, whose rows never landed.

**The cause.** The write's digest was that of its name.

**The fix.** The digest has the number of rows, so such a repeat gets 400. Batches that an earlier release has landed are still taken for repeats.

**As many other rows.** Those were still dropped. A digest of the values would stop for good every stream with a `uuid()` or a join to a changing table, at its first ordinary repeat.
So a node reads the rows that have landed, and compares them with the repeat's, in each column and field. One that varies among them must have the very same values.

**What failed.** At first, the columns that agree had to tell over half of the rows apart. The independent test of engines then stopped a stream that gave a `uuid()` to rows with few different values (`a-true-repeat-with-a-uuid-stops-its-stream`).
What varies was also judged by the first 512 rows, so the independent test of the doors stopped a stream with a sorted source (`spark-repeat-of-a-sorted-batch-with-a-uuid-stops-its-stream`). A node now keeps the rows that bring a column's first few values, wherever they are.

**A column that agrees in every batch.** `(7, 'Leeds')` was still dropped after `(3, 'Leeds')`, and so was a new round of the same sensors. So a repeat that differs in anything but UUIDs must pass two more tests.
It must be of the query's last batch, since a restart repeats no other. And a column that agrees must have had other values in the batch before.

**What it costs.** A repeat reads its own files and one version of the table. If it differs, it also searches up to 200,000 versions of the history for the batch before, and reads that.
A true repeat gets 400 if its rows differ from each other only in random columns, or from the batch before only in random columns other than UUIDs.

**What is left.** The query's last batch is dropped if a column agrees by chance, which did not agree with the batch before, or if only UUIDs differ. A true repeat with a random column sends the same rows, and the commit has nothing of its source's offsets.
Only their number is compared if some landed rows have been erased, or are in a table that has since given up the name.

**The tests.** The case `spark-batch-with-other-rows-is-acknowledged-and-dropped`, `test_a_micro_batch_with_as_many_other_rows_is_not_dropped` and `test_a_repeat_may_have_new_random_values_and_follow_a_delete_and_an_alteration`.
Also `test_a_micro_batch_whose_one_row_is_partly_the_same_is_not_dropped`, `test_the_last_micro_batch_may_be_repeated_with_other_random_values` and `test_a_micro_batch_with_other_rows_is_refused_though_a_column_agrees`, whose case "by chance" is expected to fail.
