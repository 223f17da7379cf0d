# Requests that wait had no bound

A node now takes 4,096 requests at once for each GiB of its memory, up to eight times that, besides writes and followers. Beyond it, clients with a large share get 429 at once. A quarter more is kept for the others.

## The problem

`TestDescriptionsOfAWideTable` failed in CI: a node took 1,067 MiB, where the limit is 1,024. It was no accident. Four more runs took 914 to 946 MiB.

The test opens 15,000 connections that each ask for a wide table's description. A profile showed thousands of handlers in the line for the catalog.
That line is fair and has a deadline, but no length. By the profile, a waiting request holds about 40 KiB: a deep stack, a goroutine that watches its client, and its buffers.
The door charges only headers and answers. The same was true of every request that waits for a place among the reads.

## Options

| option | peak in the test | why, or why not |
| --- | --- | --- |
| as it was | 914–946 MiB, and once 1,067 | |
| a length for the catalog's line | not built | It leaves the other lines without one. |
| charge the door's memory for each request | not built | The door closes a connection for which it has no room, and a 429 is clearer. |
| **one count of requests under way** | 725, 727 and 745 MiB | One place covers every route. |

A strained node lets garbage grow to 768 MiB on purpose, so the peak can't fall much further.
