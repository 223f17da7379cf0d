# Swaps behind each other

## The problem

[On twelve machines](r7-the-peak-day-after-the-small-changes.md) the hot group's swap took 31 to 66 ms, and the wait for the next one 14 to 160. With one swap at a time, a group's capacity is a full swap over its round trip.
A holder whose host withheld CPU made 13 and then 3 swaps a second, and a full one has 6,600 writes.

## The design

A busy holder sends a swap behind those in flight: three at once, or six while a full one's worth is waiting. [pipeline.go](../internal/write/commit/pipeline.go) has it, and [spec/pipeline.pml](../spec/pipeline.pml) holds in 144,000 states and fails without each of its four guards.

- **Nothing is undone.** [The earlier entry](r7-a-holder-that-is-behind.md) feared that copies would have to take versions that may not land. But a draft already judges a table's second convoy behind its first, without touching the copy. So the second swap is drafted as the rest of the first.
- **The head is not enough.** If the first swap is refused, the holder's next makes the same head with other versions, and a late second would land on that. So a busy group's swaps store a serial number, which the one behind compares.
  A new ticket after each refusal would need no key, but it needs every peer's acknowledgment, just when a view has changed because some are silent.
- **Coming too early settles nothing.** etcd serves requests side by side, so a swap may overtake its parent. It is then sent again. A head start of 1 ms makes that rare.
- **Only 64 waiting writes are worth it.** So the Harrowgate load makes no more transactions than before.
