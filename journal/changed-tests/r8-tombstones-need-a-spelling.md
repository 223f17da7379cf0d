# The tests of tombstones state a spelling

`test/kafka/tombstones_test.go` expected plain keys to be guessed, which [has gone](../r8-a-topic-has-one-spelling-of-keys.md).

- `TestATombstoneRemovesItsRowOrIsRefused` keeps its keys, and tries each in all seven spellings. A key removes its own row in the listed ones, and no row in any other.
- `TestATombstoneForSomethingElseRemovesNoRow` listed which samples of a table let a plain key through. None does now. It checks instead that a miskeyed record shuts tombstones out on another node at once, and until an admin's word.
- The tests of `acks=0` and of a key with two columns state their spellings.

The case `a-long-key-that-looks-like-a-frame-removes-another-row` came with the demand that a plain tombstone is taken without a setting. It now states `--keys binary` before that same demand, and first checks that no other row goes without one.

A second reading found every key kept, and the case stricter. The test no longer checked that a tombstone which is taken leaves no reject, and does so again.

Its record of two lines now has the other key's row first, since [only the first row is held to the key](../r8-a-record-of-several-lines-shuts-tombstones-out.md). That line had no second reading.
