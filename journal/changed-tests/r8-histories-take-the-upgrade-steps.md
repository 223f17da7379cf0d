# No further history needs an upgrade step

The older cases, histories and tests were read for three things that now need a step: tombstones with plain keys, the drop of a column that Kafka has fed, and `load` into such a keyed table. None was changed.

- `holds-combined-history` has objects as keys. It failed for [a bug in the product](../r8-a-record-of-several-lines-shuts-tombstones-out.md), which no step could have got round.
- The keyed history, `test/model` and `test/kafka` send objects that name their rows, or state a spelling. The freight history's tombstones go to managed topics.
- The histories that drop columns already give `keep_copies` or set the table's property. Other tests drop only filled columns of such tables.
- `test/doors` and `python/tests` load into no keyed table that Kafka feeds.

A second reading found those histories unchanged. Two other tests did need a step, and have it: the model's `load`, and the twins' `drop-column`.
