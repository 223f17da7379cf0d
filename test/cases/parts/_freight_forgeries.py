"""Plants wrong events in a freight history's record. A judge that misses one of them has shown nothing by passing the real record."""
import copy
from collections.abc import Callable
from typing import Any

from _freight_judge import Event, Judge
from _freight_model import KEYED, LARGE, QUIET, loaded_row

Forgery = tuple[str, str, Callable[[Event], object], Callable[[Event], Any]]


def appends(e: Event) -> list[Event]:
    return [v for v in e["versions"] if v["kind"] == "append"]


def of_a_quiet_table(e: Event) -> bool:
    return e["table"] == QUIET[0]


def is_lookup(e: Event, table: str = LARGE) -> bool:
    return e["table"] == table and list(e["ask"]) == ["parcels"] and bool(e["rows"])


def swap_ends(e: Event) -> None:
    first, *_, last = appends(e)
    first["writes"], last["writes"] = last["writes"], first["writes"]


def forgeries(events: list[Event]) -> list[Forgery]:
    """Each is the finding that it must cause, the kind of event, which one of those, and what is changed in it."""
    last_fetched = {e["partition"]: e["records"][-1][0] for e in events if e["op"] == "fetched" and e.get("last") and e["topic"] == "events" and e["records"]}
    acknowledged = {e["name"] for e in events if e["op"] == "attempt" and e["status"] == 200 and of_a_quiet_table(e)}
    return [
        ("write-lost", "history", of_a_quiet_table, lambda e: [v["writes"].clear() for v in e["versions"] if any(w["key"] in acknowledged for w in v["writes"])]),
        ("write-doubled", "history", of_a_quiet_table, lambda e: appends(e)[-1]["writes"].append(appends(e)[0]["writes"][0])),
        ("broken-chain", "history", of_a_quiet_table, lambda e: e["versions"][-1].update(parent=1)),
        ("write-before-an-earlier-one", "history", of_a_quiet_table, swap_ends),
        ("told-another-version", "attempt", lambda e: e["status"] == 200, lambda e: e["answer"].update(version=e["answer"]["version"] + 1)),
        ("conflict-or-refusal", "attempt", lambda e: e["status"] == 200 and of_a_quiet_table(e), lambda e: e.update(status=409)),
        ("depot-wrote-anothers-row", "attempt", lambda e: e["status"] == 403, lambda e: e.update(status=200)),
        ("stale-read", "read", is_lookup, lambda e: e.update(version=1)),
        ("wrong-lookup", "read", is_lookup, lambda e: e["rows"].pop()),
        ("wrong-lookup", "read", lambda e: list(e["ask"]) == ["id"] and not e["rows"] and not e["as"], lambda e: e["rows"].append(loaded_row(e["ask"]["id"]))),
        ("wrong-lookup", "read", lambda e: is_lookup(e, KEYED), lambda e: e["rows"].append(e["rows"][0])),
        ("wrong-newest", "read", lambda e: "newest" in e["ask"] and e["rows"], lambda e: e["rows"][0].__setitem__(0, -1)),
        ("depot-read-anothers-row", "read", lambda e: e["as"] == "york", lambda e: e["rows"].append(loaded_row(1))),
        ("wrong-loaded-rows", "loaded-rows", bool, lambda e: e["ranges"].pop()),
        ("wrong-follower", "followed", lambda e: len(e["rows"]) > 2, lambda e: (e["rows"].pop(1), e["versions"].pop(1))),
        ("record-in-two-places", "consumed", bool, lambda e: e["record"].__setitem__(0, e["record"][0] + 1)),
        ("record-not-as-sent", "consumed", bool, lambda e: e["record"].__setitem__(1, -1)),
        ("record-lost", "fetched", lambda e: e.get("last") and e["topic"] == "events" and e["records"] and e["records"][-1][0] == last_fetched[e["partition"]], lambda e: e["records"].pop()),
        ("stale-high-watermark", "fetched", lambda e: e.get("last") and e["records"], lambda e: e.update(high=0)),
        ("revoked-token-works", "revoked", bool, lambda e: e.update(status=200)),
    ]


def try_forgeries(events: list[Event]) -> int:
    """Returns how many were caught, which is all for which the record has an event. The judge gets only the forged table or the topics, to save time."""
    caught = 0
    for finding, op, fits, change in forgeries(events):
        if real := next((e for e in reversed(events) if e["op"] == op and fits(e)), None):
            change(forged := copy.deepcopy(real))
            judge = Judge([forged if e is real else e for e in events if e.get("table") == real.get("table") or e["op"] == "fault"])
            assert finding in judge.findings, f"the judge has missed a forgery of {finding}, and found {list(judge.findings)}"
            caught += 1
    return caught
