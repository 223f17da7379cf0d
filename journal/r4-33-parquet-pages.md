# An engine's Parquet file killed or occupied a node

**How it showed.** A gzip page that claimed to have no bytes, and 500 columns that shared one page with a header of 4 MB, each took a node past 2 GiB.
500 columns that shared 1.5 million empty pages kept it busy long after the commit's time was up.

**The cause.** The library reads pages before we see them. It took a missing buffer for no bound, kept headers outside our allocator, and skipped pages in a loop
of its own. And column chunks could overlap, which multiplied all of that.

**The fix.** A file's column chunks together may be no larger than the file, a page's header may have 64 KiB, and gzip is bounded as the other codecs are.
The library reads the file through a reader that fails once the request has ended. The cost is that a file with longer page statistics gets 400. Writers cut them off at 4 KiB or less.

**The tests.** `TestParquetCostsNoMoreThanItsBytes`, `TestReadingParquetCanBeStoppedBeforeItsFirstRow`, and the cases `parquet-gzip-page-kills-node`,
`parquet-page-headers-kill-node` and `parquet-commit-never-ends`.

**The attack.** Three footers of 8 MB, each with millions of empty list elements, were refused at once.
