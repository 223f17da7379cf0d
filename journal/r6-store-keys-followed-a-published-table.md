# Store keys followed a published table beyond their token's right

**Who found it.** A test of what a token keeps after its table is renamed. Followers, consumers and reads showed no later row, but an engine's keys did.

**The cause.** Keys last for 30 minutes, and can't list. But they opened the version hint and the numbered metadata files, which name every new file. A revoked token's keys had the same way on a store that can't end them.

**The fix.** Keys open no hint, and only the one numbered file that their load has named.

**That first broke Spark's tables of metadata,** as an independent test of engines found. Java's client keeps its keys when it refreshes a table, and got 403 for the next numbered file.
It is now told of a copy under a name that can't be guessed, which costs each node a PUT for each publication that it shows, or for each ten epochs.

**Tested by** `sparks-keys-miss-the-next-publication`, `store-keys-follow-a-published-table-beyond-its-name` and `TestNoKeysOpenAPublicationThatIsStillToCome`. [One test changed.](changed-tests/r6-keys-open-fewer-files.md)

**What it costs.** A load through `/iceberg/published` asks STS once for each publication. A session policy has two or three more entries.
