# The case of a Kafka epoch's lap is played against Kafka too, and the paced cases are back

`kafka-epoch-lap-ends-where-it-began` was expected to fail, and no server can pass it: its second request has the same bytes as a repeat of the first by kafkajs.
It has left `test/cases`. `test/kafka/own_faults.py` sends the same requests to Turntable and to Kafka, and both store one record.

Commit 59e74f1e moved `paced-kafka-retries-sleep-one-by-one` from `stalls` to `long`, which CI did not then play, and nothing recorded that.
It is back in `stalls`, unchanged, with `paced-kafka-retries-sleep-after-a-rotation`, which is no longer expected to fail.

Checked by someone who did not write the change: sound. The removed case was expected to fail, and its two requests can't be told from a repeat. Both paced cases moved without a change.
