# Rot in an etcd of one's own was served

**Found by** a review of the journal: [the checksums](r4-30-rot-in-the-catalog-was-served.md) covered only the bundled catalog.

**The cause.** etcd keeps no checksums of its database, and our values had none. One bit could rename a column, lead a name to another table, or move the epoch.

**The fix.** From format 6 the client ends a value in a *seal*: a mark of eight bytes, and a CRC of the key and the value. Roots, records, names, settings (with tokens), the view, the lineage and the epoch get one.
One interceptor adds and checks them, so no reader can forget to. A damaged root or record fails only its table. Any other damaged value fails the calls that read it.
Older values have no seal, so a comparison that guesses the wrong form is sent again. A name is compared as a range instead, since every read does that.
At first one damaged token failed the read of all, as the independent test of the core found (`one-rotten-token-locks-every-token-out`). A node's copy now leaves that one out, and logs its key.
Beside a damaged name, the list of tables comes from their roots (`TestADamagedNameDoesNotStopTheListOfTables`).

A damaged setting fails `backup`, which names it and leaves the earlier file alone. A backup without that setting would pass for a complete one, and its restore would drop a token unseen.
A restore into an emptied etcd gets the sound value from the settings log (`holds-a-rotten-setting-spoils-no-backup`).

**Not chosen.** A field in each message would have left out the values that are no messages. Letting the CRC alone show a seal would take one in four billion of format 5's records for damaged.

**The tests** are `TestAFlippedBitInAValueIsNeverServed` and `TestValuesWithAndWithoutSealsCompareAlike`.

**The cost.** 12 bytes and a CRC for each value, and one more comparison for a read by name. We did not time it.

**What is left.** A value gets its seal when it is next written. etcd makes a transaction's comparisons itself, and can't be made to check anything first. Nor can a value show that its key has vanished.
In the bundled catalog the audit finds both within seconds.
