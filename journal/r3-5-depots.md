# A depot's token, its last sequence, and what the status page remembers

A trial as a new user found that `load` failed with the token that the documents recommend for depots, and that a depot which was being refused
showed nowhere. These choices were made by reasoning, and none was measured against another.

## Loading with a bound token

`load` numbers its writes under a producer that is named after the input, which a bound token may not use.

| option | why not, or why |
| --- | --- |
| Idempotency keys | They are forgotten after 15 minutes, and a load must be safe to repeat at any time. |
| A range of the depot's own sequence numbers | `last_sequence` would jump to that range. |
| Any producer that begins with the depot's name | `depot-9` could then use up the numbers of `depot-9/a`. |
| **A header of its own, `Turntable-Series`, scoped as keys are** | With an unbound token it is the producer itself, so earlier loads are still recognized, and the client need not know what its token is. |

`load` also needs the columns: without them, Parquet's bytes would land in a string column, and a zoned time in a `timestamp`. `GET` of a table shows its
number of rows, so it stays with `read`. `OPTIONS` on the rows gives a writer only what its errors could tell it anyway.

## Nested events

GitHub's 329 example webhooks (`@octokit/webhooks-examples`) and a week of the USGS feed (1,707 features, from `vega-datasets`) load, and read back equal,
but for 17 times at the top level, which became `timestamptz` and so are spelt otherwise. A key that can be no column is rescued and not renamed, since depots will go on sending it.

## The last sequence

The dedup index already has each producer's numbers as sorted spans, and a chain's last run covers the chain. So the answer takes one block of each chain, and the tail.
Nothing new is stored, and a write costs nothing more. With 6,144 producers in six runs a cold node made at most three requests to the store.

## Behind a load balancer

Order and deduplication never depended on which node took a batch, so one address for all needed only one broker in the metadata. But `NOT_LEADER_OR_FOLLOWER`
then leads the producer back to the same address, over the connection that it has. A node that gives that answer therefore hangs up, if it has `--kafka-advertise`.

## Whose clock deletes a token

At first the sweep went by its own node's clock, so one clock that ran a year ahead would have deleted every token that has an expiry. Deleting only when
room is short would need no second clock, but would leave up to 32 MiB of dead tokens on every node. The status page already polls the members, so their
reports now carry the time, and the slowest decides. That poll is made only when a token seems to have expired, or a name is taken.

## Refusals

Reading the rejects would show diverted rows without any memory, but not refused writes, and would scan every table each second. So each node counts in a small table.
The first version gave every refusal a line. In the first screenshot one restart had made five lines of `unavailable`, and with real depots it would have filled the table
for 15 minutes. Those now share a line, and quiet lines give way. Examples are dropped by age, at half the erasure deadline, because no delete could search them.

## Nodes that have died

A view lists only the living, which is why the page said "2 of 2". An expected size in the view would raise a false alarm for good whenever a node's successor
joined before its eviction. Names alone would do so under Kubernetes, where a replacement has a new one. So a departure records the highest incarnation at that moment,
and a node is missing until its name returns or a newcomer joins after it.
