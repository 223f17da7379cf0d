# The histories judge their consumers' errors

The mixed history and the keyed one dropped every error that librdkafka reported, and so missed [tens of thousands](../r6-batches-without-records.md).
Each is now a finding, but for an unknown topic whose name passes between tables. Their loads, timing and seeds are the same.

**Checked by someone who did not write the change:** stricter, by reading. Both histories only gain a check, and the old ones did drop every error. The one excuse is for three codes of an unknown topic or partition, on names that are not fixed. An error of those codes that names no topic is excused too.
