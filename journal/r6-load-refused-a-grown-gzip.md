# `--same-file` refused a gzipped file that had only grown

**Who found it.** The second independent test of `load`. It came with [the check of a file's first rows](r6-load-same-file-skipped-by-count.md).

**The cause.** A note of `143dcc3b` has only a hash of the file's bytes. A gzipped file or a JSON array does not begin with those once it has grown.

**The fix.** `load` then sends the earlier rows again, under the names that they landed with. That can add nothing, and the cluster refuses a write that differs.

**The tests** are `load-same-file-refuses-a-grown-gzip-of-the-last-release` and `load-same-file-checks-the-last-releases-rows-with-the-cluster`.

**What it costs, and what is left.** The first such load after an upgrade sends the whole file. One whose earlier rows were also corrected is still refused, and so is one whose writes have left the table's history.
