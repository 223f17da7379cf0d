# Verdicts on leads that could be a loss or a wrong answer

The independent tests and [the older verdicts](r4-35-verdicts.md) left these open. *Played* means on real processes, with one node and in one run, unless the line says otherwise. The scripts of those that held were not kept.

| lead | verdict |
| --- | --- |
| A published table's numbers start again if its hint is lost before a restore. | Played, and [fixed](r6-a-lost-hint-led-to-older-snapshots.md). |
| Ditto marks join two rows in `load`. | Played, and [fixed](r6-load-joined-rows-at-ditto-marks.md). |
| A delete of garbage that was sent before a restore arrives after it. | Not shown. A proxy kept the deletes of 25 s, for about 1,200 objects, and they were sent after the restore. Reads and `verify` found everything. That held again when each table's newest manifest was lost too. It is no proof. |
| A lost settings log hides a hole in the version log. | Not shown. With and without the objects under `settings/`, the restore named the hole and the lost delete. The cluster had no tokens of its own, and there was a backup. |
| Of three writes of one name in a bundle, the last two race if the first is refused. | No wrong answer. In 200 bundles the second landed and the third got 422. By reading, the other order would give true answers too. |
| An error of pyarrow's leaves a frame's first pieces landed, and has no name. | Not shown. Categories in null structs and an empty chunk landed whole, and a stream that failed at its end landed nothing. |
| After a replay, an unnamed write is taken for a duplicate, and may then get 503. | Ruled out by reading. The judge calls a landing of the same attempt landed, and not a duplicate. |
| An Iceberg list lacks the tables for which a node can't check the token. | By reading, such a list now fails. |
| `--day-first` makes dates of `01-02-03`, and `1E5` becomes a number. | Played. Both are so, and both are the documented readings. Create the table first if such values are codes. |

**Not played:** a full catalog together with a rollback and a sleeping node; a restore that relies on an earlier one's view of the log; two kafkajs sends of which the first lands late;
PyIceberg's "Cannot find starting snapshot" after a restore; a published table's pointer that a rollback loses while its rule stays; and two renames within one slow call of a consumer's.
