# One lz4 batch overflowed a node's stack

**How it showed.** A depot's token sent one Kafka batch to each of three nodes, and all three died of a stack overflow. A gzipped Arrow
write of 16 KB did the same.

**The cause.** `pierrec/lz4` 4.1.34 called itself once for each repeat of the legacy format's magic number. Go cannot recover from that.

**The fix.** Release 4.2.1 reads frames in a loop. That covers Kafka, Arrow and Parquet at once. Nothing that we store is lz4, so it costs nothing.

**The tests.** `TestRepeatedFramesTakeNoStack`, which tries gzip's and zstd's frames too, `TestRepeatedLegacyMagicOfLZ4TakesNoStack`,
and the cases `kafka-lz4-batch-kills-node` and `arrow-lz4-buffer-kills-node`.
