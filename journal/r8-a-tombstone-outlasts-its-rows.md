# A new consumer kept a key whose tombstone was erased while it read

**Found by** three tests: of clients, of faults from other systems, and of the code against Kafka's documents. With `delete.retention.ms` at 15.5 s, a quarter of the consumers that read everything in 12 s ended with a removed key.

**Cause.** A settlement takes a removal together with the rows that it has beaten, so both were erased at one moment. A consumer that was between the two got the row and no tombstone.

Three things are promised: a replaced row stays for a period (`min.compaction.lag.ms`), a new consumer has a period to read (`delete.retention.ms`), and all is erased within three.

| option | verdict |
| --- | --- |
| Erase removals one round later | Their keys would stay for four periods. |
| Stop delivering a removed key's rows at once, as after a delete | A consumer that is a minute behind would miss changes. |
| Offer half a period for each setting | Kafka's default of 24 hours would be refused. |
| **Work in halves: two until a row fades, two more until it is erased, and one for the round** | Chosen. All three promises stand, and nothing new is stored. |

**Fix.** `Scanner.Deleted`, by which fetches and searches by time go, also leaves out the replaced rows that have faded (scan/faded.go). A first draft forgot that a node keeps encoded records for 10 s, and serves a quiet table's last second without its manifest. Both now look at the epoch.
The clock, as the second witness of erasure, still asks for one period. So lists that an earlier release made, which span whole periods, meet their deadline. Their last rows may fade after half a period.

**Tests.** `a-new-consumer-keeps-a-key-whose-tombstone-is-erased-while-it-reads`, `TestAKeyedTablesRowFadesAPeriodAfterItsRemovalAndAPeriodBeforeItsErasure`.

**Cost.** By default a keyed table is rewritten every 21 hours and not every 43, a round must end within 21 hours, and replaced rows take room for 86 to 108 hours and not 43 to 86. A fetch among faded rows reads one more column first. None of that was measured.
