"""The histories excuse only the errors that a correct broker can make a consumer report, and only where it can."""
from _consumer_errors import is_excused, is_excused_for_kafka_python
from harness import expect, main

FAULTS, OFFSETS = [{"begin": 100, "end": 110}], "Failed to fetch committed offsets for partitions"
ERRORS = [  # the code, its text, its topic, its time, and whether it is excused
    ("_TRANSPORT", OFFSETS, None, 105, True),
    ("COORDINATOR_LOAD_IN_PROGRESS", OFFSETS, None, 125, True),
    ("UNKNOWN_TOPIC_OR_PART", "Subscribed topic not available", "north", 50, True),
    ("_TRANSPORT", OFFSETS, None, 99, False),
    ("_TRANSPORT", OFFSETS, None, 141, False),
    ("_TRANSPORT", "Fetch from broker 1 failed", "plain", 105, False),
    ("NOT_COORDINATOR", OFFSETS, None, 105, False),
    ("COORDINATOR_NOT_AVAILABLE", OFFSETS, None, 105, False),
    ("REBALANCE_IN_PROGRESS", "JoinGroup failed", None, 105, False),
    ("UNKNOWN_TOPIC_OR_PART", "Subscribed topic not available", "plain", 105, False),
    ("UNKNOWN_TOPIC_OR_PART", "", None, 105, False),
    *((code, "", "north", 105, False) for code in ("_AUTO_OFFSET_RESET", "OFFSET_OUT_OF_RANGE", "_BAD_MSG", "_BAD_COMPRESSION", "MSG_SIZE_TOO_LARGE", "_NOT_IMPLEMENTED")),
]


def case() -> None:
    for code, text, topic, end, excused in ERRORS:
        event = {"error": code, "text": text, "name": topic, "end": end}
        expect(is_excused(event, FAULTS, ["north"]) == excused, f"{event} was judged wrongly")
    for error, end, excused in ("KafkaConnectionError('111 ECONNREFUSED')", 105, True), ("KafkaConnectionError('111 ECONNREFUSED')", 141, False), ("CorruptRecordError()", 105, False):
        expect(is_excused_for_kafka_python({"error": error, "end": end}, FAULTS) == excused, f"kafka-python's {error} at {end} was judged wrongly")


main(case)
