# One Arrow write of 35 KB exhausted a node

**How it showed.** A batch's custom metadata had 8,192 entries that all pointed at one value of 1 MiB. The node was killed at 2 GiB.

**The cause.** The library copies each entry outside the bounded allocator, and our check covered only the schema's metadata. In the same
way many buffers could share one long compressed frame, and many schemas one long list, each of which was then worked through again.

**The fix.** A message's metadata may come to 4 MiB, and that of all messages to 4 MiB and twice the stream's size. A batch's buffers together
may be no longer than its body, and a stream has one schema. Streams that share bytes in this way now get 400. No writer that we test makes them.

**The tests.** `TestWhatArrowsOffsetsShareIsCountedEachTime`, and the case `arrow-metadata-kills-node`.
