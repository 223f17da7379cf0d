# Tokens for one depot's rows, and JWTs in place of stored tokens

A trial as a new user found that York's token could write as Leeds and read Leeds's rows, and that a million devices need a million stored tokens.

## A token for some rows

**Where to refuse.** A list of routes that refuse such a token would go out of date with the next route. So `Authorize` refuses it unless the caller adds `auth.OwnRows`.
Seven routes do, and Kafka's Produce and Metadata. The walk of Kafka's requests found one that had got through: ListGroups gave an empty list where it should refuse.

**Where to check a write.** In `rows.Builder`, on the values that are about to be stored. A check in each parser would have been five checks, and earlier names of a column would have got round it.

The design had a filter and that check. These leaks were found while building it:

| leak | rule |
| --- | --- |
| Kafka's offsets and row ids count everyone's rows. | A producer is told -1, and a read gets no ids. So a broken read can't be resumed. |
| York could use up Leeds's sequence numbers, and ask whether its keys had landed. | Names are scoped by the token's `where`, unless it has a producer. |
| After two columns swap names, an earlier version would be filtered by the other one. | The column must be the same then and now. |
| The longest column name that fits a filter counts, so the value `a.ne.b` could name a column `depot.eq.a`. | The parsed filter must be on the token's column. |
| The check of a tombstone's plain key reads other rows, and quotes their keys. | That read is confined too. |

**A wrong guess:** another depot's record first got `TOPIC_AUTHORIZATION_FAILED`. librdkafka then took the topic's partitions away, and refused the good records that followed. It now gets `INVALID_RECORD`.

Version numbers still show how often a table changes. Receipts and followers need them.

## JWTs

**The library** is go-jose. `coreos/go-oidc` is built on it, but as far as we know its key set fetches for any JWT that it can't verify, and never drops a withdrawn key by itself. It was not tried.

**Remembering them.** A write checks its token about five times, and a JWT is ten times as long as a stored token. So a node remembers it by a SHA-256 of the last 55 characters of its signature,
which is one block, mixed with a seeded quick hash of the whole. A cache of the whole text would take 800 MB for a million.

The figures are from one core of a machine at a load of over 100, so only their ratios mean anything. `BenchmarkWriteByToken` ran seven times, in turn with the same code without this work:

| a write of five rows, from the socket to its submission | CPU, median and range, µs | allocations | bytes |
| --- | --- | --- | --- |
| stored token, before | 58.8 (52.9 to 61.2) | 22 | 4,344 |
| stored token | 56.2 (47.3 to 62.7) | 22 | 4,344 |
| stored token with `where` | 58.8 (49.6 to 62.2) | 36 | 4,856 |
| JWT that the node has seen | 58.8 (50.6 to 68.6) | 22 | 4,984 |

| `BenchmarkToken`, three runs | µs |
| --- | --- |
| one check among a million stored tokens | 0.72 to 0.83 |
| one check among a million remembered JWTs, which take 180 bytes each | 0.57 to 0.61 |
| the first sight of a JWT, with RSA-2048 | 70 to 78 |

So the first sight costs more than a whole write does in the door. On the peak day a depot writes every 10 s through any of 12 nodes. With JWTs of an hour, that is one first sight in 30 writes, and with five minutes one in 2.5.
Nodes could tell each other what they have verified, which was not built.

**Kafka.** The design dismissed a connection before its JWT expired. A producer without an id can be reordered by a new connection, so clients now sign in again on the same one (KIP-368), and only those that don't are dismissed.

**Spark** gets a [pin](../internal/server/iceberg/pins.go) as the end of its token, and drops it when it renews that token. Inserts and updates land without it.
The checks that keep one thread's overwrite from losing another's rows need it, so those commits are refused once it is lost. A pin that nodes sign, and that outlasts the JWT, would avoid that, but would also outlast the issuer's say.

**Not done.** A node's shares of memory and connections go by the token's text, so a subject with several valid JWTs has several shares.

## The independent test

Someone who had not written this tried to get, count, change or remove another depot's rows, and could not. `TestNoAnswerToADepotDependsOnAnothersRows` gives York twin tables, of which only one has Leeds's rows, and demands the same answers from both.
That finds a count or an error's text too, which a search for Leeds's values would miss. These faults were found instead:

| fault | now |
| --- | --- |
| `turntable read` got 403 with `--where` or on a terminal, because it asked for the description. | A confined reader may ask for the columns alone. |
| A rule with `right` twice took the last one. | It is refused. |
| The walk of all routes had a wrong path for the writing Iceberg endpoint. | It takes the endpoint's own list. |

Letting a confined token ask for its own producers' last numbers was built and taken out again: `--producer` already allows that, and a refusal is simpler to trust.

**Still open.** A confined read fails if its JWT expires or its node dies on the way, since it has no row ids to resume by. Resuming by a count is wrong for a keyed table's changes and for `partial`. Row ids under a keyed permutation would be exact, and were not built.
