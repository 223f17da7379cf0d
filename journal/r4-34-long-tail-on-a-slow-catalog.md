# A long tail could never be read from a slow catalog

**How it showed.** It was suspected from the code, and a test shows it. A full tail has 16 to 20 pages, which take 10 s or more if the catalog is 600 ms away.

**The cause.** All pages were read at the revision of the first, and the nodes have etcd compact that away after 5 to 10 s. The holder, checkpoints and readers all read tails so.

**The fix.** Once the revision is gone, `allPages` goes on at the newest, and checks with each page that the table's root is unchanged. Records never change,
and are trimmed only after the root has. Each further page costs one more key. No format changes.

**The test.** `TestALongTailIsReadThoughEtcdIsCompactedMeanwhile`.
