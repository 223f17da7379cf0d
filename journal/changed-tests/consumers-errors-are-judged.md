# The histories judge their consumers' errors

The mixed history and the keyed one dropped every error that librdkafka reported, and so missed [tens of thousands](../r6-batches-without-records.md).
Each is now a finding, but for an unknown topic whose name passes between tables. Their loads, timing and seeds are the same.
