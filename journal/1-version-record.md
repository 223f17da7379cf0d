# The version record

**Problem.** The turn may hold one small catalog transaction, whatever the length of the table's history. Iceberg's own commit
writes a manifest, a manifest list and a metadata file that grows with every snapshot: three or more trips to the store, at 25 ms
each and 125 ms at p99.

**Decision.** A swap puts two keys: the *head* (ticket, version, time, row count; about 30 bytes) and the new *record*
(ticket, holder, and for each write its name, a digest of its body, its try, and where its file is). The schema and the pointer to
the archive are in a third key, the *root*, which appends leave alone. Iceberg metadata is derived later.

| option | why not |
| --- | --- |
| The record in the store, the pointer in the catalog | A PUT inside the turn, or a guess at the parent before it. |
| No head: a version exists if its key does | One put fewer. But records are trimmed once archived, and a trimmed number becomes free for a stalled holder to "win". The head is never deleted. |
| JSON or protobuf | Every byte goes through Raft three times, and a new holder reads thousands of records while writers wait. The encoding is varints and lengths (`internal/wire`), with a format number that an older build refuses, and is fuzzed. |

None of these was built.

**The head is compared by value,** not by etcd revision, so a logical backup and restore keeps its meaning. It starts with the ticket
in big-endian, so etcd's own `<` on bytes enforces that tickets never decrease.

**Each write records its try** (uploader and serial number). A file that is handed in twice, or whose swap lost its answer, finds its
own name in the table. Without the try it could only say `"duplicate": true` about a write that had no other try; with it, exactly
the try that landed is told `false`.

**Changes that add no rows** (a new column, a checkpoint) carry one stand-in write with a name, so they land exactly once and are
settled by the same code as appends. They need no path of their own.

**Names are in the record,** not in keys of their own: see [where names live](3-where-names-live.md).
