# Spark's streaming sink appends once

**The problem.** After a restart, Spark repeats the micro-batch that it had not noted as done. Its Iceberg sink passes over that batch if a snapshot's summary has the query's id and the batch's number.
We keep no summaries, so the batch would have landed twice, and we refused all sinks.

| option | verdict |
| --- | --- |
| Show each query's last number in the current snapshot's summary. | Not built. Every table would keep a growing list of queries. And Spark checks before it commits, so a dead driver's late commit could still land beside the repeat. |
| **Name the write by the query and the number.** | Chosen. It is a producer and a sequence, which the swap already lands once, for ever. Nothing new is stored. |

The repeat has other files, so its digest is that of its name. It is therefore passed over even if its rows differ, as with any Iceberg catalog.
The name leaves out the token, which may be replaced between two starts.

`test_sinks.py` takes the last note out of Spark's checkpoint, and restarts the query with another token through another node. With the usual names of commits, its rows are doubled.
One longer run, with epochs of a second, also held: 29 batches beside HTTP writes, an added and a dropped column, 80 idle epochs, and a repeat 80 epochs later with one node killed. `verify` passed after it.

**Still refused:** Spark's output mode `complete`, which overwrites the table, and Flink's sink, which was not tried. A sink was not tried across a restore.
