# A producer's large frame was in another partition

**Who found it.** The independent test of Kafka's clients. Of a frame of 20,000 rows, 19,999 were in another partition than the producer's other writes.

**The cause.** A write's partition comes from its name, and a frame's first piece is named without its producer. That name can't change, since [every release looks for it](r6-frame-between-two-releases.md).

**The fix.** The client names the producer in `Turntable-Beside`. From format 6 on, the write then records that producer's partition.

**The tests** are `a-producers-large-frame-is-in-another-partition` and `TestAWriteBesideAProducerIsInItsPartition`.

**What it costs.** One more header in the API. Frames from earlier clients, or from before format 6, stay where they were.
