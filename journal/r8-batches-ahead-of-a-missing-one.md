# Kafka batches that were ahead of a missing one took all connections

**Found by** the test of why a busy cluster falls behind.

**How it showed.** After three holders had been frozen, 10,000 batches a second on 6,000 shared connections waited 35 s and never caught up, though the nodes were half idle.

**The cause** was mostly the generator's. It sent a producer's batch while the one before still waited for a connection. The node keeps such a batch's connection for 2 s, and these held 4,816 of the 6,000.

**The fix.** The generator's producers send in order, as real ones do. In one run on a quiet machine, `batches-ahead-of-a-missing-one-take-all-connections` then had a longest wait of 9.9 s, and was normal after 1 s.

**Not fixed.** The nodes don't survive the harsher load: 35.5 s in one run. It stays as `batches-that-are-sent-ahead-of-a-missing-one-take-all-connections`, which is expected to fail.
A rough patch, by which the holder says at once that a batch is stranded, had ended the collapse but left waits of 17 s. It was not taken up.
