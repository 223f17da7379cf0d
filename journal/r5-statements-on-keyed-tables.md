# An engine's statement replaced a write to a keyed table

## The problem

A node checked that the rows which a commit removes were still shown, and then sent it to the holder. A write that landed in between supersedes a row without removing it, so the holder saw no conflict.
The update's row then landed last, and won. An acknowledged upsert was gone.

Reading the code showed a wider window. Nothing checked the keys that a commit only *adds*: a MERGE's inserts, and the new key of an UPDATE. Those replaced any write since the engine's load.

## Options

| option | verdict |
| --- | --- |
| Rank the update's rows as if they had landed at the version that it read | No refusal and no wait. But it needs a stored form, and followers and consumers, who apply changes in the order of landing, would end with another row than the table's. |
| Refuse if any row has landed since | No statement would land beside depots. |
| Find the dead rows again while writes are held | It reads all keys, which takes over a second at 10 million, and misses the keys that are only added. |
| **Watch the statement's keys** | Chosen, and the only one built. |

The origin gathers digests of the keys that the commit removes or adds, and searches the changes since the version that the engine read for them. A truncation counts for every key.
The holder lands the commit only if the table has no row that the origin has not searched. That is the rule and the hold of a delete by conditions, so no message or stored form is new. During a hold only the new rows' keys are read.

- **A replay needs nothing.** An update is an anchor, and a delete's placeholder is replayed as an empty version, so no replay lands either. Appends in the same swap come after it, and win.
- **A refusal is final,** since the digests have no seed, and every try must search past the same write.
- **Spark commits onto a later view than it read.** The search starts at the view in whose folder its files are.

## What it costs

A statement on a busy keyed table now holds its writers for one round between origin and holder, as a delete over HTTP does. That was not timed.
A write that lost by `newest_by` refuses the statement too. Beyond four million keys in one statement, any write does, to bound the memory.

## What is left

A MERGE that commits as a plain append replaces a write to one of its keys that landed while it ran. DuckDB's does so when it only inserts, and Spark's when it has no `WHEN MATCHED`.
The request is that of an INSERT, which must land and must replace the row. `test_a_merge_that_only_inserts_replaces_no_write` is expected to fail.
