# A struct that gained fields took every node over its memory

**Who found it.** The journal listed it for reads. The independent test of listed bugs showed that checkpoints kill each owner in turn.

**The cause.** Room was taken by what was stored, but a field that a struct had gained since was filled with real nulls. 500,000 entries and 900 fields made 4 GB.

**The fix.** A field's vector may end before its entries do, and is null from there on. Decoders leave out the fields that have no value. A batch or a row group ends before a later value would make many such nulls real.
Reads cut their batches by values, nulls included. Arrow's null fields of a large row share one buffer of zeros.
A Kafka record can't be streamed, so that of a row which has outgrown the limit on a row's values leaves out the fields that are null throughout it.

**Options that were dropped, without being built.** Shared nulls, as columns have, can't be appended to, which a checkpoint does. Refusing the alteration would need the longest list of every file.
Counting gained fields towards a full row group would give each block of a write a group of 900 chunks, so the footer would be the next thing to outgrow the memory.

**The tests** are `a-struct-that-gains-fields-kills-every-node`, which now peaks at 62 MiB, `reads-kill-a-node-after-a-struct-gains-fields`, at 135 MiB, `TestTheNullsOfGainedFieldsTakeNoMemory`, and the seeded `TestRandomNestedTablesThatGainFields`.

**What it costs.** A walk over the nested fields for each batch of a read, and two for each write in a checkpoint. It was not timed.
