# A read token, or a stranger, killed the bundled store

**How it showed.** With the keys of a read token, 64 requests of 1 KB took the store past 2 GiB. With no keys, 4,000 connections of 60 KB did.

**The cause.** A chunk's announced length was allocated before a byte of it came. Behind that, nothing bounded the store's connections,
their parsed headers, or the buffers, documents and listings of the requests under way.

**The fix.** A chunk's buffer grows as its bytes come. Every connection is charged for what it holds, out of one `limit.Limit` of 384 MiB: to its
address at first, and to the holder of its keys once it has shown a signature. The largest holders give way. A node's requests are not charged.
The cost is that engines together get about 700 reads or 200 uploads at once, and 503 `SlowDown` beyond that, which S3's clients retry.

**The tests.** `TestAChunkTakesMemoryAsItsBytesCome`, `TestStrangersGiveWayWhenTheirHeadersFillTheMemory`,
`TestOneHoldersUnfinishedRequestsAreBoundedAndRefuseNoOneElse`, and the cases `read-token-kills-store` and `strangers-exhaust-store`.

**The attack.** Two more requests still killed the store. A stranger could name one long header under thousands of spellings in `SignedHeaders`, and the signer copied it for each.
And XML of nested tags, or of attributes, took about a hundred times its bytes. Now a name has one spelling, 256 may be signed, and XML may be 8 levels deep with 16 KiB to a tag or a text.
The tests are in `bounds_test.go`, with the cases `strangers-multiply-a-signed-header` and `read-token-kills-store-with-xml`.
