# Consumer groups live in a table

**The problem.** A committed offset is confirmed data, so it must outlive the catalog. Nodes keep nothing, a coordinator may wake from any pause, and behind a balancer a client can't choose its node.

## Where offsets go

Only the last option was built, so the others have no figures.

| option | verdict |
| --- | --- |
| Keys in etcd, copied by the settings log | Each commit would load etcd, and wait for the store twice. |
| An object for each group, with a conditional PUT | A PUT for each commit, and a new kind of object for restore, verify and garbage collection. |
| A table, fenced only by the view | The swap refuses an evicted origin. But a coordinator also changes when a node joins, and then both are members. |
| A table, with a stream or a producer for each shard | It fences, but those names are kept for ever, at about 51 bytes a write. |
| **A table, with the key `shard-S/N`** | A second entry N is refused as a reused key. Keys expire, and `Began` already refuses a write that may have outlasted one. |

It adds no kind of object, no catalog key, no flag and no rule in the holder. Members are stored with the offsets, so a new coordinator needs no rebalance.

## Rules that were not obvious

- **Reading offsets waits for a write too,** even an empty one. Without that a former coordinator gives old offsets.
- **Relaying brings a hazard that Kafka lacks.** A paused node may relay a commit that its client gave up long ago, with a valid member and generation. So a node takes no group request on a connection
  from its earlier incarnation, and a commit that moves an offset back needs a second round trip, for which its client must still be connected.
  A hang-up can be lost, so a member may also undo its commit from another connection only on one that signed in after that commit. The two nodes compare elapsed times, not clocks, and doubt closes the connection.
  A number in the stored row would not do: the log is in order already, and Kafka's requests carry nothing that says which was sent first. Taking the highest offset would forbid rewinds.
  Two cases remain. A late commit may move an offset *forward* after its member has rewound. And one from outside the group, which can't be told from an operator's reset, has only the hang-up to stop it.
- **A connection is read on while its commits wait.** A client that commits after each poll would otherwise get ten commits a second on S3, and its heartbeats would queue behind them.
- **A shard's clock steps by a second at most,** so a node that was held up does not end all sessions.

Each of these fails a test when it is taken out: the key, `Began`, the check after a long idle time, the wait of replies that change nothing, the check of the generation, and the check for a hang-up.

## Figures

These are single runs with three nodes, on a shared machine at a load average of about 35 on 32 cores. There is no earlier version to compare with.

`go test ./test/kafka -run '^$' -bench ManyGroups -benchtime 30x` has 1,000 groups commit 16 offsets once a second each, on S3 latency with 2 ms to the catalog.

| | |
| --- | --- |
| a commit's wait | p50 100 ms, p99 239 ms |
| writes | 246 a second |
| all calls to the catalog | 89 a second |
| longest wait after a node is killed | 303 ms |

A commit needs at least one write, which by that rate over 16 shards took about 65 ms. It waits for half a write more on average, because a shard has one under way at a time. Consumers commit in the background, so that was left.

| from a fault until consumers have had new records of every partition | killed | paused |
| --- | --- | --- |
| Java, librdkafka and kafka-python behind HAProxy, in two runs of three faults each | 0.3 to 1.1 s | 0.7 to 4.3 s |
| franz-go, producing too, with no balancer and during a rebalance | 4.6 and 4.7 s | not timed |

franz-go's time is probably its 5 s between requests for metadata, which was not confirmed.

## Wrong guesses

- kafka-go can't share a group that Java leads: Java fails to parse its subscription. It fails in the same way with Apache Kafka 4.1.0.
- A node that comes back [need not get its groups back](changed-tests/a-woken-coordinator-need-not-get-its-group-back.md).

## Two things that Apache Kafka does too

**A late commit from outside a group.** It is refused while the group has members. Once they have left it lands, even on a connection that is older than their commits, and moves their offset back.
`test_a_commit_from_outside_lands_whenever_the_group_is_empty` passes here and on Apache Kafka 4.1.0. The request has no time and no generation, so no server can tell it from an operator's reset.
We could close such a connection, as we do a member's. But that would also refuse a reset by any tool that had connected before the consumers stopped, which Kafka takes.

**A group gets nothing between outages that come closer together than its sessions last.** [One history](r5-fourth-check.md) showed that for 95 s, with sessions of 6 s and pauses of 2 to 5 s.
We gave two librdkafka consumers its settings, and six times killed every node or broker, for 10 to 18 s, with 3.5 s of service in between. Each ran once.

| server | the longest time without a record | consuming again after the last outage |
| --- | --- | --- |
| one node | 89 s, through all six | 6.2 s |
| three nodes | 58 s, through three | 3.4 s |
| Apache Kafka 4.1.0, one broker | 129 s, through all six | 3.2 s |

librdkafka's log shows why. When its session lapses it forgets its member id, and joins as a new member. A new coordinator gives each stored member a whole session to come back, as Kafka's does.
So the rebalance waits 6 s for members that no longer exist, and the next outage begins it again. Dropping those members sooner would take the partitions from consumers that are only slow to find the coordinator.
The history had no such log, so for that run this is an inference.

## What is left

Deleted entries stay in the table's files for 43 to 86 hours, and a new coordinator scans two small columns of those to find its last snapshot. That was not timed with more than 30 s of commits.
Groups that a tool made up and abandoned stay until someone deletes them. The simulator does not have groups, and the status page does not show them.
