# Consumer groups were stuck after a loss in their table

**Found by** the independent test of the operator's tools.

**How it showed.** After a restore had given up a shard's last entries, every commit got `NOT_COORDINATOR`. A lost pack of that table could not be given up at all while nodes ran.

**The cause.** An entry's number is its key, and the keys of lost rows stay remembered. And no token could delete from that table.

**The fix.** A coordinator passes over a number that is taken although a later read lacks its entry. A restore with a loss forgets that table's keys, so that there are not thousands to pass. An admin of all tables may delete one version of it.

To put the table's generation into the key would need a new format, since old and new nodes must fence each other by the same keys.

**The tests.** `TestALogGoesOnAfterItsLastEntriesHaveBeenGivenUp`; the cases `a-consumer-group-is-stuck-after-a-restore` and `a-lost-pack-of-consumer-groups-cannot-be-given-up`.
