"""Which of the errors that a history's consumers report are findings. All histories share this rule.

librdkafka retries by itself when a node, the store or the catalog fails, and when its group rebalances. A correct broker can make it report only two things:
that a topic is gone, and that it could not fetch the committed offsets of an assignment which it has since lost. Anything else is a finding."""
from collections.abc import Collection
from typing import Any

Event = dict[str, Any]

GONE = "UNKNOWN_TOPIC_OR_PART", "_UNKNOWN_TOPIC", "_UNKNOWN_PARTITION"
# librdkafka asks for the offsets again after these, for as long as it has the assignment. NOT_COORDINATOR is not among them: it leaves the consumer idle.
RETRIED = "COORDINATOR_LOAD_IN_PROGRESS", "_TRANSPORT", "_TIMED_OUT", "_TIMED_OUT_QUEUE"
AFTERMATH = 30  # seconds after a fault: 15 for the cluster, and the rest for the client's timeouts


def described(message: Any) -> Event:
    """What a record keeps of one of librdkafka's errors."""
    return {"error": message.error().name(), "text": message.error().str(), "name": message.topic()}


def is_excused(event: Event, faults: list[Event], passing: Collection[str] = ()) -> bool:
    """`passing` has the topics that lead to no table at times."""
    if event["error"] in GONE:
        return event["name"] in passing
    return is_near_a_fault(event, faults) and event["error"] in RETRIED and event["text"].startswith("Failed to fetch committed offsets")


def is_excused_for_kafka_python(event: Event, faults: list[Event]) -> bool:
    """Its poll raises if the connection fails on which it asks for its coordinator's address. The event has the exception's repr."""
    return is_near_a_fault(event, faults) and event["error"].startswith("KafkaConnectionError(")


def is_near_a_fault(event: Event, faults: list[Event]) -> bool:
    return any(fault["begin"] <= event["end"] <= fault["end"] + AFTERMATH for fault in faults)
