# A keyed table's consumers got deleted rows

**Who found it.** A test of the listed limits. A new consumer got a row 15 s after its delete was acknowledged.

**The cause.** A manifest lists deleted and superseded rows together, and consumers must get the latter.

**The fix.** Consumers leave out what a read with `after` does, but for expired rows, of which a partition's start tells them. That needs the history up to the head, so a node surveys a table's backlog once, and judges each chunk only by the deletes since. A delete drops the table's chunks. A connection's fetches that have given up waiting count as one, so steady deletes can't outdate every slow chunk.

**The tests** are `consumers-get-rows-whose-delete-was-acknowledged`, `TestConsumersGetEveryChangeButThoseOfDeletedKeys` and `TestConsumersCatchUpWhileHundredsOfKeysAreDeleted`.

**What it costs.** A consumer that is far behind waits for the survey. Under a delete a second or more, nothing is read ahead, and consumers share less. Neither was measured.

**What is left.** P147 promises every change, and a consumer that is behind at a delete now gets no record of that key at all (`a-keyed-tables-consumer-misses-a-deleted-keys-changes`).
To serve the key's earlier rows would leave it with an older row than the one that was deleted. A removal in their place would keep both promises, but would show the deleted key. That was not built.
