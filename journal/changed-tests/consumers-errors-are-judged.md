# The histories judge their consumers' errors

The mixed history and the keyed one dropped every error that librdkafka reported, and so missed [tens of thousands](../r6-batches-without-records.md).
Each is now a finding, but for an unknown topic whose name passes between tables. Their loads, timing and seeds are the same.

**Checked by someone who did not write the change:** stricter, by reading. Both histories only gain a check, and the old ones did drop every error. The one excuse is for three codes of an unknown topic or partition, on names that are not fixed. An error of those codes that names no topic is excused too.

That check was too wide. In CI, `mixed-history-classic-turns` failed on two `NOT_COORDINATOR` errors, one while the store was dead, and one just after a node's cut from the catalog.
Kafka's protocol gives that code whenever a group's coordinator moves, and no promise says that a consumer never sees it. So errors of a missing or unreachable coordinator are now excused, if they name no topic.
Errors about records are still findings, as are skipped records. The histories remain stricter than those of `143dcc3b`.

**Checked by someone who did not write this change, by reading:** the wider check was wrong, since P139 and P147 promise order and that nothing is missed. The new one is as strict as those promises, and stricter than `143dcc3b`.
It excuses any transport error or timeout that names no topic, at any time. So the mixed history would still not notice a group that never finds its coordinator again. Excusing them only near a fault would close that gap.

That excuse hid [a bug](../r6-librdkafka-idled-after-an-outage.md), and is gone. The mixed, keyed and combined histories and that of passing names now share one rule, in `parts/_consumer_errors.py`, which is stricter than each was. It excuses two things:

- An unknown topic or partition, if the error names a topic that passes between tables.
- A lost connection, a timeout or `COORDINATOR_LOAD_IN_PROGRESS`, if it ended a fetch of committed offsets during a fault or within 30 s of one.

`mixed-history-checker-judges-consumers-errors` tests the rule. [kafka-python's errors](combined-history-beyond-its-model.md) came later. No load, timing or seed has changed.
The Go tests in `test/kafka` repeat an OffsetFetch after its new code, as they did after the old one.
