# PyIceberg is told that a required field became optional

**Found by** the second independent test of engines. It came with [the fix for null structs](r6-null-structs.md), and is open.

**How it shows.** `make_column_optional` on a required field of an optional struct succeeds, and rows without the field still get 400. It used to be refused.

**The cause.** PyIceberg is shown the field as optional already, so it sends no request. Its filters and its alterations look at the same field of the same schema, so it can't be shown one thing for each.

**What was tried.** If a copy of the current schema is listed first, PyIceberg asks for that copy whenever an alteration changes nothing that it sees, and a node can refuse it. `make_column_optional` then got 400 again.
But so did `union_by_name` with the table's own columns, which makes the same request, and which the last release accepts. A loader that calls it before each append would stop for good.

**Why it stays.** That is worse than this bug, in which an unsupported change is noticed at the next write, and nothing is lost. Undoing the first fix would delete rows again.

**The test.** The case `pyiceberg-is-told-that-a-required-field-became-optional` is expected to fail.
