# A shorter manual

**The problem.** The pages directly under `docs/` had grown from 24,800 words to 32,700, because each fix added its sentence. A study of a new user found recipes on one page and their warnings on another, private words, and "load" and "catalog" in several senses.

| option | verdict |
| --- | --- |
| Move whole pages into `reference/` | It lowers the count and shortens nothing. |
| Squeeze the sentences | The last round did that, and readers could not follow the result. |
| Keep the usual case and every warning on the page, drop what the reference or an error message already says, and move only limits | Chosen. |

Most of what went was in the reference already. Limits that were not are now there, chiefly those of tokens and quotas, the settings for your own etcd, and the engines' own faults.
The guarantees were hardly cut, since a shorter promise is easily a narrower one. The known issues keep every bug and its test, in one line each.

**Words.** On those pages, "load" is the command that loads files. Requests are "traffic", and an engine "opens" a table. "The catalog" is etcd, and Iceberg's is "the Iceberg REST endpoint" or "an outside Iceberg catalog".

## Conditions that left the known issues

These had no other record.

- **A store at its quota** stays there if it fills while no pack is garbage, if its checkpoints need more room than its garbage gives, or if the collecting node restarts just then.
- **Plain tombstones:** 10,000 took 21 s among 3 million rows. With a schema registry, large `Long` keys are slow too.
- **A hung store** gets one more queued connection from each node every 3 s. The 15 s to clear them is calculated, and was not seen.
- **A starved node keeps its roles** if its host does not show what it withholds, no writes over HTTP queue there, and it uses a core or more.
- **A new holder** gives 503 or 504 after 20 s if it must read a nearly full tail on a starved machine, or dozens of such tails.
- **A lost dedup run** of a very busy table has up to four million names to make again.
- **Former names** are unknown after an upgrade from a `143dcc3b` with over 4,096 renames and drops; after a restore without a backup, if `08d015a` ever erased a table; and after a restore of such a cluster from a catalog's old disk or onto a fresh copy of the store, with over 4,096 renames and drops since.
- **`load` refuses a file that `143dcc3b` began** if its totals are judged otherwise now, or if it is Parquet with a decimal of scale 3 for a column of whole numbers.
- **A full bundled store's reserve** can be used up by a backlog of over 160 MiB in pack stores of another kind.
- **A keyed table's lag of 1** needs librdkafka's offset to be very far back in a quiet partition. Alert on a lag above 16.
