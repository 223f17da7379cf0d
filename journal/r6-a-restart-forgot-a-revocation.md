# A restart forgot to end a revoked token's store keys

**Who found it.** An independent test of the operator's tools. A token was revoked while the bundled store was down, and the nodes restarted. Its keys went on reading the table.

**The cause.** Only the nodes' memory said that the store had yet to be told.

**The fix.** A revocation that has waited for a quarter of a second is noted in the catalog. A node that starts takes the note up, and removes it once the store has been told.

**The tests** are `a-restart-forgets-to-end-a-revoked-tokens-store-keys` and `TestARevocationThatWaitsForTheStoreOutlivesItsNode`.

**What it costs.** One read of the catalog at each start. The note holds 8,192 tokens, and is missing if all nodes are killed within half a second of the revocation.
