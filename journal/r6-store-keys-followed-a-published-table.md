# Store keys followed a published table beyond their token's right

**Who found it.** A test of what a token keeps after its table is renamed. Followers, consumers and reads showed no later row, but an engine's keys did.

**The cause.** Keys last for 30 minutes, and can't list. But they opened the version hint and the numbered metadata files, which name every new file.

**The fix.** The keys of a token that is limited to some tables open no hint, and only the one numbered file that their load has named.

**That first broke Spark's tables of metadata,** as an independent test of engines found. Java's client keeps its keys when it refreshes a table, and got 403 for the next numbered file.
It is now told of a copy under a name that can't be guessed, which costs each node a PUT for each publication that it shows, or for each ten epochs.

**Tested by** `sparks-keys-miss-the-next-publication`, `store-keys-follow-a-published-table-beyond-its-name` and `TestALimitedTokensKeysOpenNoLaterPublication`.

**What it costs.** A load through `/iceberg/published` asks STS once for each publication. A session policy has two or three more entries.

**What is left.** All tokens' keys were narrowed at first. That broke DuckDB's `iceberg_scan` of a location with the keys of an attached catalog, as `travel-to-before-the-first-publication-shows-no-rows` showed.
A token for all tables loses no right by a rename, so it has its wide keys again. If it is revoked on a store that can't end keys, those can follow a published table for their 30 minutes.
