# The check after the last fixes

Bundles, the row cache, arrays of tokens, quotas, topics and [the maintenance of many tables](r5-many-tables.md) came after the first independent check.
Someone who wrote none of them listed [their promises](../test/independent/promises.md), P124 and P126 to P132, and checked them at `bb551cdb`.
No row was lost or doubled, and no answer was wrong. One stall was found.

Each run was made once, with three nodes on three cores of a busy machine, at about 100 writes a second or fewer.

| run | faults | what was checked |
| --- | --- | --- |
| `bench --door gateway --probes lookup,fresh`, at `dff1f1a3` | kill, pause, a cut link | 91,701 rows, and 6,834 probes, of which 1,048 failed |
| `bench --tables 3000`, with epochs of 1 s | the owner killed and paused, a restart | 256,369 rows after over 19,000 objects had been deleted, and then `verify` |
| `errands-of-gateways` with `SEED=2` | kill, pause, two cuts, a rollback and a lost catalog; one node sleeps through each restore | 6,960 receipts, 5,193 reads, 120 deletes, 72 arrays, 1,213 uses of revoked tokens, 12,011 Kafka records over 38 settings of topics, and `verify` |
| the same with `IDLE=3000 EPOCH=1000`, and seed 1 | those, in another order | 5,162 receipts, 3,675 reads, 96 deletes, 65 arrays, 1,027 such uses, 10,153 records, and `verify` |
| the same with `SEED=3` and no idle tables, at `df243708` | two cuts, two kills, a pause | 6,481 receipts, 6,233 reads, 107 deletes, 48 arrays, 724 such uses, 8,777 records, and `verify` |

The judge caught five forgeries in a copy of one record: a lost row, a doubled Kafka record, a stale read, a deleted row that was served, and a revived token.

## Python's writer after an outage

In the run with idle tables, 247 buffered writes gave up, though most had lived through 20 s in which the cluster took writes. Their errors were true.
The writer started a thread for each bundle, with no limit, and each waiting attempt started more to ask the nodes whether they were ready.
Alone, at 100 writes a second with every node paused, it had 2,900 threads and 2,300 open files after 8 s, and then starved its own process for a minute.
A second run, in which another process woke the nodes after 10 s, reached 2,500 threads and was starved too.
Since `3a5588c8` it has at most 16 requests under way. In the same test it then had 84 threads, and had caught up 2 s after the nodes woke.

## Not checked

- Go's writer, Protobuf and JSON Schema, widening by `evolve`, and the open requests of a revoked token.
- A quota over 10 s, and the rate of a throttled Kafka producer. Only HTTP's average over a run was judged.
- A rollback that the nodes mend without a restore, since both ended in one. Nor was it shown that the deleted rows had been erased by the time they were asked for.
- Three catalog members, pack stores, a heavy load, and the rarer sweeps that begin at 10,000 tables.
