# An engine's request is provably right, or is refused

**The problem.** Four wrong answers to engines had outlived several fixes each. Each fix guessed what a request meant from how it looked, and each guess had a bug of its own, on one side or the other.
We knew from the tests that were expected to fail, and from cases of true requests that the guesses refused.

| the request | the guess | where it was wrong | the rule now |
| --- | --- | --- | --- |
| A micro-batch with a used number | [It is a repeat if a column that varies agrees](r6-micro-batch-with-other-rows.md), and tells it from the batch before. | Other rows were dropped if a column agreed by chance. Two kinds of true repeat were refused. | It has exactly the rows that have landed. |
| PyIceberg's overwrite of depots' rows | [It is an upsert if each removed row has a successor](r6-overwrite-of-a-part.md), or if all are from one old write. | A row that had arrived since the read was lost. Three kinds of true upsert were refused. | It needs `turntable.allow-overwrite`. |
| Spark's changelog | [Listed snapshots inside each gap](r6-changelog-within-a-gap.md) make it fail where it would be wrong. | A short, old changelog was empty, and so was one of a cached table. | It gets 400. |
| A required field of an optional struct | PyIceberg is shown it as optional. | Making it optional succeeded without a request, and changed nothing. | No new one may be defined. |

## Micro-batches

A node reads the landed rows and the repeat's, and compares a sum of the rows' hashes, under a seed that it draws each time. It goes by the columns' names, so it can compare two tables.

Reading the old code showed three more ways past the comparison, on each of which the number of rows was enough. The batch had landed in a former table of the name; its rows had been erased; or the try had failed for another reason, and then found its name in the dedup index.
The first is now compared, the second is refused, and the third gets 504.

| option | why, or why not |
| --- | --- |
| Make the write's digest that of its rows. | The holder would compare, even after erasure. But every batch would be read twice, the digest would outlive the values, and a renamed column would change it. |
| Compare, and demand a new checkpoint after a refusal. | A stream with `uuid()` would lose its place at each unlucky crash, which is worse than the bug for those who never copy a checkpoint. |
| **Compare, and let the table allow inexact repeats.** | Chosen. The default drops nothing, and only the user knows whether the checkpoint was put back. |

A second test found a fourth. In a keyed table the comparison took the column that marks removals for the rows' ids, and so found no landed row unless the batch was the table's first write.
4b71e2c3 took that for an erasure, and acknowledged any batch with as many rows. The new rule refused every true repeat instead. All our tests of keyed tables had repeated the first write (`test_a_later_batch_is_compared_with_its_own_rows`).

`current_timestamp()` needs no property, since Spark keeps a batch's time in its checkpoint. A test shows that.

## Changelogs

Spark first asks for a table called `changes` inside the table, with its cache on or off, and that request gets the 400. Changelogs by snapshot ids were exact, but the request does not show the bounds, so they go too.
Little is lost. Ours had only inserts, and failed at a delete, so an incremental read gives the same rows. Java's loads no longer list two more snapshots for each gap, or ask the store whether a changelog is coming.

## Required fields

Tables of earlier releases keep such a field, and its check. We first meant to make it optional in them too, wherever a schema is read.
But a node at format 6 refuses a stored batch with a null there, so every door would have to check until the upgrade is finished. Altering the tables by ourselves would break off their followers.
So at format 7 a widening may drop the `not null`.

That left PyIceberg's `make_column_optional` doing nothing on such a table. We took it that it sends no request, but it does if an earlier schema in the list equals the one that it wants.

| option | why, or why not |
| --- | --- |
| Show PyIceberg the field as required. | Its deletes would again take the rows that have no struct. |
| Have `finish-upgrade` widen every such table. | All would lose the check and their followers unasked, and a restore or an undrop would bring such tables back. |
| List the schema twice, and refuse the choice of the twin. | A `union_by_name` that changes nothing sends the same request, so such jobs would stop until someone widened the column. |
| **List it twice, and take each of PyIceberg's schemas as it is sent.** | Chosen. The table becomes what the client was shown and has committed. The code that put the `not null` back has gone. |

So any `update_schema` by PyIceberg ends the check, and is refused on such a table before `finish-upgrade`.

The widening itself had a bug. Files of `143dcc3b` call such a field required, and a node looked for those files only while the table's field was. Afterwards PyIceberg got them again, and `IS NULL` found nothing (`pyiceberg-misses-null-structs-once-an-old-field-is-optional`).
Now a node reads the footers of any table that has been altered and has an optional struct. What that costs a large table was not timed.

## What it costs

Streams with random values need a property after a crash, upserts of depots' rows need one always, and changelogs and some definitions are refused. Nothing was timed.

**The tests.** `TestOnlyTheSameRowsHaveTheSameSum`, `TestAMicroBatchIsNoRepeatUntilItsRowsHaveBeenCompared`, `test_sinks.py` and the case `holds-a-repeated-micro-batch-is-compared-or-refused`; `test_an_overwrite_of_a_part_that_was_read_as_empty_loses_no_row`;
`test_every_changelog_is_refused_and_an_incremental_read_has_its_rows`; and the cases `pyiceberg-is-told-that-a-required-field-became-optional`, `pyiceberg-makes-an-old-tables-field-optional-in-vain` and `pyiceberg-delete-removes-rows-whose-struct-is-null`.
