# Three holes in a topic's mark for miskeyed records

**Found by** the test of the fix that gave a topic [one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md).

| how it showed, and the test | cause | fix |
| --- | --- | --- |
| `a-tombstone-whose-key-has-more-fields-removes-another-customers-row` | A key with a field that the table lacked named no row, so its record left no mark. It named one once the table had a place for the field, and with `--evolve` the tombstone itself brought that. | A record is held to its key by the fields of the table's key alone. |
| `setting-a-topic-again-lets-its-wrong-tombstones-in` | Under `--keys none` no record leaves a mark, and a `topic set` without the flag took that word back. | A topic that has had `none` is marked. Only a stated spelling lets its tombstones in again. |
| `a-topic-with-its-namespace-refuses-records-keyed-by-another-id`, which 57518ada took | `default.orders` could not be marked, for fear that such names use up the room for topics. | It can. A table has only that one other name. |

**The cost.** With a stated spelling, or from a token with a `where`, a miskeyed record now fails its batch even if its key has more fields. A key is parsed for fewer columns than before, which was not timed.
