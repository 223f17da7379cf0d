# Erasure down to the bytes on disk

## The problem

Round 2's test of erasure asked the store for its objects. An independent check searched the cluster's directory instead, and tried large files.
All four of its findings were reproduced on `e278847` with real processes.

| | before | after |
| --- | --- | --- |
| a deleted row, a dropped column, a dropped table; deadline 48 s | still in the store's log at 48 s | gone from every file after 34, 34 and 31 s |
| a delete in every file of about 280 MiB; epochs of 100 ms, deadline 12 s | not one round in 60 s | a round of 3.8 s, and gone after 10 s |
| a dropped table; epochs of 100 ms, deadline 140 s | still there at 170 s | gone after 32 s |

Each figure is one run on a busy machine. The same search covers etcd's log and database, and never found a value there.

## The bundled store

| option | why not, or why |
| --- | --- |
| a file for each object | The log exists so that puts share one sync. |
| reclaim every segment that has garbage | Only the oldest can go, so one delete would copy the whole log. |
| punch holes | Only some systems can, and it changes the file system's journal, which puts wait for. Not measured. |
| **overwrite dead blocks with zeros** | It writes at most what was deleted, and nothing in a segment that is reclaimed anyway. The format stays. |

Recovery takes bad blocks in the log's last batch for a torn write, and an object can die in the batch that wrote it. So an empty batch is written first.

We put 200 objects of 64 KiB a second straight to the disk layer, and deleted two in five, which is too few for reclaiming. In four alternating runs
the p50 was 0.76 to 0.88 ms before and 0.73 to 0.80 ms after. The p99 was 2.8 to 5.5 ms before and 1.5 to 4.7 ms after.

## Slow files

An object is named before it is written, and was refused 11 epochs later. Committing one file at a time is not enough, since one file, or one checkpoint, can take longer than that.
A long fixed lead would break the deadline, because an object cannot be deleted until its epoch has closed. So a job that came too late gets twice the time that it took,
and a batch starts no more files once its first is half through the usual lead. With that alone the large case took 12.8 s, since its first attempt was wasted. Large compactions now start with a guess from their size.

## Dropped columns and tables

A dropped column waits for a round as a deleted row does. A round fixes its columns when it begins, so that further drops cannot keep it from ending.
A dropped table's time was counted as if epochs were never late, but short ones last up to a second longer. It now uses the same count as rounds do.

## Not done

- A round that takes longer than about 40 epochs still misses the shortest deadline, though it ends.
- The parts of an upload whose node died stay for 30 minutes in the bundled store, whatever the deadline, and in S3 until the bucket's lifecycle rule takes them.
- A column that an earlier build dropped and checkpointed goes with the table's next round, but does not start one.
