# A schema's references led to two versions of one name

**Found by** the test of clients and connectors. `Parcel` refers to `Money` and to `Leg`, which still pins an older `Money`. Every Avro record became a reject.
Protobuf was read by the older import, so a new symbol was stored as its number, and a new field made a reject.

**The cause.** References were told apart by name, subject and version, and all were compiled. Avro's parser refused the second definition, and for Protobuf the last one won.

**The fix.** Each name has one version: the first, depth first, as in Confluent's registry and its Java clients. Python's Avro serializer takes the last, so for Avro both sets are compiled if they differ.
The serializer's own set always fits its record. So a record is read if only one fits, or both give the same values. Otherwise it is a reject, since picking one would turn an enum's `LOST` into `DELIVERED`.
A note beside the row says when the second set was used, so that consumers get the same bytes. Earlier releases can't compile such a schema at all, so the note needs no new format.

**The tests** are `avro-records-are-rejects-once-a-shared-type-has-two-versions`, `protobuf-is-read-by-an-older-version-of-a-shared-import` and `TestARecordIsReadByTheVersionOfATypeThatFitsIt`.

**The cost.** A record of such an Avro schema is decoded two or three times. Other schemas' records cost the same.
