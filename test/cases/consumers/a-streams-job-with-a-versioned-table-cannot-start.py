# fails: its changelog is refused
# needs: kafka
"""CHANGELOG.md: "stateful Streams jobs run unchanged". Streams asks for a versioned table's changelog with min.compaction.lag.ms of its history and a day more.
With the default settings the nodes allow 43 hours, so any job with over 19 hours of history dies at its start. docs/moving-from-kafka.md does not name this,
and its MirrorMaker leaves the setting out, so that a changelog which is moved over loses the history without a word.

The case makes the request that Streams makes for a day of history. With CONTROL=1 it is for an hour."""

from _outside_kafka import CONTROL, server
from confluent_kafka import KafkaException
from harness import expect, main

HOUR = 3_600_000


def case():
    s = server()
    try:
        s.create("job-rates-changelog", cleanup_policy="compact", min_compaction_lag_ms=(1 if CONTROL else 24) * HOUR + 24 * HOUR)
    except KafkaException as refusal:
        expect(False, f"the manual promises that such a job runs, but its changelog is refused: {refusal.args[0].str()}")


main(case)
