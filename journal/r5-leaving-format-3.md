# Leaving format 3

Nodes no longer run at format 3: the first node of a stopped cluster, or a restore, raises it to format 4.

## The problem

Running beside `08d015a` took about twenty branches in eight packages, and a nested transaction in every swap. Telling its unreleased forerunners
from it took 90 more lines, which polled the members' clocks. Each change to the stored design would have had to work with and without stamps.
The branches also misled tests: a view with no format took the old path. Deleting them showed that the unit tests of Kafka's joins and of
engines' staging keys had been checking the behaviour of format 3. Nothing here was timed; the gain is less code.

## The options

| option | verdict |
| --- | --- |
| Refuse format 3, and send everyone by way of `52f489f5` | The least code, but old backups would need an old program for ever. |
| A command that migrates | One more name, and `turntable up` on an old directory would fail until it had been run. |
| Raise the format whenever a new node starts | Safe, since every transaction of `08d015a` demands that format 4 is not reached. But the first step of a rolling upgrade would end all other nodes, for good. |
| **Raise it when a new node starts and no member answers for 3 s** | Chosen. The wait only spares an outage. Safety rests on the one transaction that raises the format and removes every member. |

The node raises the format to 4 and no further. So `52f489f5` can still be put back, and later formats are reached in one way only, by `finish-upgrade`.
It does so after the catalog and the store have been compared, so a wrong `--store` changes nothing.

`08d015a` left no notes of revoked tokens in the store. They are written before the rise, and again after it for a node that only seemed stopped.
A crash just before the second pass can leave such a last revocation unnoted. The backup at the end of the procedure has it.

## What went wrong

The first version never got its view taken, and test/formats hung. The catalog takes a view only from a node that has the cluster's
epoch length, and `08d015a` stored none. The settings are now stored first, after the check for running nodes.

The cases built old commits with today's `go.mod`, once for each case. That would break with the first library that we drop.
`test/upgrade/build-release` now builds each once, with its own modules, before the cases lose their network.

## What stays

Decoders, golden files, the old Kafka digests, and the clients' way round a proxy that refuses `OPTIONS`, which the docs promise.
The Python client still recognizes the pieces of a frame that an earlier client sent, since those are stored data.
