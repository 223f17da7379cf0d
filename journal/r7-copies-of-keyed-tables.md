# A copy of a keyed table went stale, with no error

**The problem.** A delete, an expiry or an engine's statement names rows by their ids, and added no change. So followers, consumers and reads with `after` kept those keys for ever.
And a key that was written through Kafka and then over HTTP had its changes in two partitions: 45 of 100 keys were stale in a consumer's copy. A review of the known issues found both. The manual only warned.

## Keys that leave

| option | why not |
| --- | --- |
| Give the reader an error at each such version | A fetch has no state, so a node can't tell a consumer that has the key from a new one. `OFFSET_OUT_OF_RANGE` makes most clients skip to the end. Retention would break every follower each hour. |
| Refuse such deletes without a parameter | Retention and engines' DELETE would stop working, and with the parameter the copy is as wrong as before. |
| Make tombstones up while reading | They need offsets, so records, replays and partitions' ends would change. Each reader would have to work out whether the row was still shown. |
| Turn the delete into ordinary removals | Those are remembered. A row dated 2099 could no longer be taken back, and each expired key would leave a grave and count against `--max-keys` for ever. |
| **Land a tombstone for each key, in the same version** | Chosen. |

The tombstones are parts, as an update's rows are, and are the same rows as a Kafka producer's. They land when their keys have no row any more, so they change no read and leave no grave. Every reader of changes gets them by the code that it had.

**A tombstone would take a newer row of its key,** which is a loss. So the removal lands only if its origin has seen all rows, as a delete by conditions always did.

- An expiry did not work so. To search as a delete does would read all keys while writers wait. So it keeps a digest of each of its keys, reads only the new rows, and leaves out the keys that have been written. It takes four million keys at a time.
- An engine's statement already watches its keys. A streaming sink did not, and now does if it removes rows.
- Tombstones are new rows, so each delete would have outdated all others, and made engines' statements conflict. The holder and the watch pass over them.
- The holder first trimmed overlapping deletes, as it does elsewhere. That left a second tombstone for some keys, which is harmless, but no model could predict it. Now such a delete goes back to its origin.
- Beside a lost pack, a delete by version can't tell which of its rows are superseded. The first draft gave them all tombstones, which would have taken the newer rows. Such a delete now has none.
- A delete with tombstones takes no placeholder, since a replay would give the rows behind it other ids.

**A late row still brings a deleted key back,** in the table and in the copy alike. That is what SQL's DELETE means, and a removal is there for the other meaning.

**Expired rows no longer reach consumers.** [That was tried before](r6-keyed-consumers-get-expired-rows.md), and given up because a consumer passed over them unwarned. The tombstone is the warning.

**Without tombstones,** as before format 7 or when a damaged version is given up, followers and reads with `after` get 410. Consumers [can't be told](#a-consumer-at-a-removal-without-tombstones).

**What it costs.** A delete in a keyed table reads its rows' keys, stores one object for each partition that they came from, and a spare. It is an anchor for the appends behind it. An expiry now holds writes back briefly.

Three rounds took turns with 4b71e2c3, on three local nodes and tables of 1.1 million keys. The machine's load average was about 100 on 32 cores, so only large differences count.

| seconds | 4b71e2c3 | with tombstones |
| --- | --- | --- |
| delete one key (median of 20) | 0.09, 0.11, 0.11 | 0.11, 0.11, 0.13 |
| delete a million keys | 0.42, 0.49, 0.56 | 0.77, 1.25, 1.35 |
| read the 99,980 keys that are left, at once | 0.95, 1.09, 1.36 | 3.03, 3.23, 5.03 |
| delete a million keys while three writers change them | 7.0, 8.9, 10.2 | 8.4, 7.8, 10.2 |
| the slowest write beside that delete | 0.19, 1.07, 1.05 | 0.60, 0.72, 0.89 |

So a large delete takes about twice as long, and a read right after it three times. Until the tombstones are settled, `rows` in a description counts them, with `rows_at_most`.
In one run each, 4.5 million keys beside such writers had expired 74 s after their rule was set, against 17 s, and the slowest write took 0.96 s, against 0.07 s. Those times include the wait for maintenance.

**A tombstone first came as JSON, whatever its row had come as.** A consumer with a registry's deserializer fails at that, so any delete or expiry stopped it.
The row's schema has no form for a removal, and may require fields that are being erased. So the tombstone of a framed record has a null value, which deserializers pass, and a header with the table's key.

## Keys in two partitions

| option | why not |
| --- | --- |
| Place Kafka's records by their keys too | Producers are told a partition, and stored offsets rely on it. |
| Leave out a change that another partition has superseded | A consumer may hold the older one in its buffer already. Each chunk would need a look at all later keys. |
| Refuse the second kind of write | It would stop backfills and corrections of tables that no consumer reads. |
| Refuse only if one key has both kinds | That takes all keys in each node's memory, or a lookup for each new row. |
| **Refuse consumers of a table that stores both kinds** | Chosen. The manifest's counts of nulls and the tail tell it, so nothing new is stored, and it ends when one kind has been erased. |

All partitions share one count of offsets, so a consumer that compares offsets is right. It says so in its `client.id`. A property of the table would have spoken for every consumer, and a fetch has no other field that all clients let a user set.

## What stays

A consumer that is behind erasure misses removals and replaced rows, with no error. `test/kafka/own_faults.py` shows the same with Kafka 4.1.0 and a compacted topic: on both, the copy had the keys 1 and 2, and the topic only 2.

### A consumer at a removal without tombstones

Take a partition with the keys 1, 2 and 3 at the offsets 0 to 2. Consumer A reads them. Key 1 is deleted without a tombstone. Consumer B then starts, and gets the keys 2 and 3.
Both now fetch offset 3, and the requests can be the same byte for byte, on new connections to a node that has served neither. A's copy is stale, and B's is right. So any error for A also stops B, at each new start, for as long as the table has rows from before the delete.
Only an answer that is right for both would do, which is the tombstone. But the version has taken no offset for it, and the next ones have been given out.

| option | why not |
| --- | --- |
| Move the partition's start past the removal | New consumers would lack the live rows before it. |
| Remember what a connection was served | A client connects anew after an error, and a rolling upgrade ends every connection. A consumer that resumes from a stored offset has no past there. |
| Note when a group's offset was committed | A fetch names no group, and Spark and Flink keep their own offsets. |
| Let the client carry the state, as a leader epoch | Only a client without `auto.offset.reset` reports a truncation (KIP-320). The others seek and go on, with their copies as they were. Records that were served so far have no epoch. |
| Refuse consumers of such a table, as of a mixed one | One delete or expiry before the upgrade would stop the consumers whose copies are right, too. |
| Refuse such deletes at format 6 | Nodes of 4b71e2c3 still make them and still serve fetches, and all earlier ones are in the history. A lost pack could not be given up. |
| Land the tombstones later, at format 7 | Earlier deletes' keys have been erased, and a damaged version's can't be read. |

So the changelog asks consumers to build their copies anew once, which must be after `finish-upgrade`. The same is needed after a damaged version is given up. `a-delete-during-the-upgrade-leaves-keys-in-a-consumers-copy` shows the bug, with B as its control.

### A late row in a copy that began with a read

Such a copy does not know the removals before it, and takes a late row that one of them keeps out (`a-new-copy-of-a-keyed-table-takes-a-removed-keys-late-row`). No option was small and safe, so none was built or measured.

| option | why not |
| --- | --- |
| Leave out or mark a row that has lost when it lands | Nothing knows that then, since an append reads no keys. Followers and consumers are served from the new records alone, and would need a lookup among all earlier rows and graves for each new row. It must also give the same answer once the winner is erased. The reference promises every change, even one that has lost, so leaving it out breaks programs that keep a history. |
| Go by the settlements, which do find the losers | They come later, so readers would wait for maintenance. They also don't say whether a row lost on landing or was replaced afterwards. |
| Let a read show the removals | After erasure only their digests are left. |
| Let a settlement bring a tombstone for a row that lost to a removal | The most promising, since readers need not change, and the copy is wrong only until then. But a tombstone would take a newer row of its key, so each settlement would have to hold writes back as an expiry does. |

**The tests** are `holds-copies-of-a-keyed-table-stay-right`, the cases `a-consumers-copy-*` and `a-followers-copy-*`, `a-delete-during-the-upgrade-leaves-keys-in-a-copy` and `a-lost-pack-brings-a-deleted-keys-late-row-back`. The model-based test and both keyed histories demand each tombstone.
