# A Kafka offset no longer spells a version

These tests took a batch's version from its offset. Each now finds the version that has the offset, and goes on as before. No seed, limit or fault has changed.

- **The benchmark's checker** looks for the very batch at that offset in the history, after the load, and reports it as misplaced otherwise.
  During the load a read-back probe does not know the version. It reads after one that had been seen before the batch was first sent, and so checks more rows.
- **The mixed history's judge** counts the rows and rejects in the history itself. An offset must lie in a batch of the record's partition. For the names that pass between tables it goes by the last six digits,
  and by the table in which a read has found the row. For a record that was sent before an upgrade had ended, an offset of 2<sup>24</sup> or more is still taken for a version, and consumers are not held to it.
  The histories also have consumers now, which adds to their load, and four more forgeries.
- `TestRowsAndRejectsStayRightThroughErasureFaultsAnUndropAndARestore`, `TestBatchesThatOvertakeEachOtherLandInOrderAndInOneVersion` and the test of rejects in `test/kafka` count the history too, and demand that a write begins exactly at the offset.
- **The model-based test** demands the number of rows and rejects that its model has, plus the whole millions by which a reused name has jumped.
- The tests in `untold_test.go` have their stand-in put each write at a thousand times its version.

`test_a_consumer_gets_an_error` went with the refusal that it tested. `test_consumers.py` has the same clients.

**Checked by someone who did not write the change: as strict.** Each test still ties an acknowledgment to one version, and most now to one place in it.
The benchmark finds the versions before it judges any read, so a stale read-back still shows. It takes the history's word for a batch's offset, while the other tests count for themselves.
Two tests allow more than they need, in what is new: the model-based one takes any whole millions, even for a name that was never reused, and the mixed history takes a jump after any restore, even one that lost nothing.

The later change for upgrades is as strict too. It takes fewer offsets for versions, and each record from before the upgrade is still tied to its version.
Only the comparison with consumers is dropped, which [is not promised](../../docs/reference/kafka.md#offsets) for those records. That excuse lasts until the next fault, which is up to about 2 s too long.
