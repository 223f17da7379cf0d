# A full catalog

**The problem.** An independent check filled a catalog of 256 MiB by creating and dropping a wide table 844 times. With 64 MiB it took
about 130 rounds, and about 270 renames of one column did it too, through etcd's history alone. etcd then raises an alarm and refuses
every put. Its file does not shrink and the alarm is stored, so a restart changes nothing, and no node can join.

## Refusing the cause

| option | verdict |
| --- | --- |
| A limit on each of tables, dropped tables, columns and tokens | Four rules, and none sees etcd's history or its other users. |
| Our own count of bytes in the catalog | Exact, but a swap has no operation to spare, and it does not see the history either. |
| Erase dropped tables early | It breaks the promise that a drop can be undone. |
| Ask etcd how much is in use before anything that adds | Chosen. It is one cheap call, and one rule for all of them. |

Our first limit was half of the quota. That kept etcd writable, but 512 MiB of dropped tables already took the catalog to 3.5 GB of memory and
the holder to 830 MB, so 4 GiB would have been an outage of another kind. The limit is now 512 MiB at the default quota; a busy cluster's catalog has measured 56 MiB.
With 200 clients in the loop, the refusals began after 1,978 tables, at 515 MiB. All 1,478 writes to another table landed, the slowest in 0.46 s.

Half of a small quota was still too much, as a test showed by failing now and then. A compaction copies every page that holds a dead revision, so with 32 MiB in use
the file had 53 to 62 MiB of its 64 (nine runs). With a quarter it has 26 to 33.

## Recovering

The bundled members could each clear their own alarm, but that does nothing for a stock etcd. So the nodes do it, and all of them,
because after a restart none is a member: compact, defragment each member that has something to gain, and clear the alarm.

That failed its first test. etcd counts freed pages as in use until it writes again, and under the alarm it writes nothing, so there never seemed
to be anything to gain. Defragmenting regardless would have every node copy up to 8 GiB, over and over. The nodes instead raise and clear an alarm for
a member that does not exist, which is the one write that etcd still takes.

## Roots without their columns

A swap can have exactly etcd's 128 operations, so a version cannot write one key for the root and another for the columns. It writes
either the whole root or a short one, and a reader takes the newer. A checkpoint of the widest table now sends 484 bytes instead of 272,853, and a drop 612.
That matters here too: dropping tables to make room must not first double what they take.

This and the stored number of groups are format 3. No release had format 2, so it is refused and not upgraded.

## Not solved

- Reads of a root still fetch the columns, maintenance's polls included.
- The limit is the cluster's, so one admin token can use it up for the others.
- Each table's tail is bounded, but their sum is not. If tails filled nine tenths of the quota, only a larger quota would help.
- etcd keeps its last 50,000 or more log entries in memory, whatever their size, so a long run of changes to wide tables costs it gigabytes.
