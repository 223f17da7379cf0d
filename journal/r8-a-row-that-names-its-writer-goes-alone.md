# A row that names its writer goes alone

**Found by** the test of the clients. 4,000 rows with `_turntable_writer` took 4,000 writes and 12.7 s, and without it 5 writes.

**The cause.** Both writers keep a row out of a bundle if it has the text `_turntable_write`, with which that name begins.

**The fix.** They search for the name with its closing quote, as the node does. It costs nothing.

**The test** is `writers-send-each-row-alone-that-names-its-writer`.
