# No test noticed a change to what is stored or sent

**How it showed.** Seven incompatible changes were made at once: the hash of archived names, a write's digest, a token's hash, a Kafka stream's name,
a load's identity, the store's record checksum and a prefix in the catalog. Every test that was tried passed. An earlier change of that kind, 9145042,
had already made the tables of older builds unreadable.

**The cause.** Every test wrote and read with the same build. Even the "next release" of test/upgrade is this checkout with a build tag.

**The fix.** Three things are now committed, all made by 08d015a. They cost nothing at run time.

- The number and type of every field of every Protobuf message.
- The bytes of sample records, roots, views, probes and peer messages. These files only grow: `go test -pin` adds a line, and nothing removes one.
- A small cluster's directory and its backup, with rows in a data file and in a tail, rejects, a dropped table, tokens, and a write under each kind of name.

**The tests.** `TestFieldsStay`, each fuzzer that uses `pbtest`, and [test/formats](../test/formats/formats_test.go), which opens the cluster before and after
`finish-upgrade`, restores the backup, and repeats every write.

**The attack.** The seven changes were made again, one at a time, and test/formats failed for each.
