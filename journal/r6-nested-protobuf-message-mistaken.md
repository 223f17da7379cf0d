# A nested Protobuf message after a map was read as another

**Found by** the independent test of outside formats.

**How it showed.** `Refunded` landed in the columns of `Loaded`.

**The cause.** Java's serializer counts the messages that a text declares. We, like Python's, also counted the entry that each map implies.

**The fix.** A position stands for [every message that either count can mean](../internal/format/framed/protobuf_choice.go). The record is read if its fields fit just one, and is otherwise a reject.

**The cost.** Python's records of such a message are rejects too, if a neighbour has the same layout.

**The tests.** `TestANestedMessageAfterAMapIsNeverTakenForAnother`, and the case `protobuf-nested-message-after-a-map-is-mistaken`.
