"""Shows that the checks can fail: each forgery of a good record must be caught, as the promise that it breaks."""

import pickle

from record import select


def last_reads(events):
    return select(events, "read", table="hot", final=True)


def last_chain(events):
    return select(events, "history", table="hot", final=True)[0]["versions"]


def acked_probes(events):
    """Probes are tried once, so nothing else in the record explains their landing."""
    return select(events, "write", table="hot", probe=True, status=200)


def lose_a_write(events):
    body = acked_probes(events)[0]["body"]
    for read in last_reads(events):
        read["runs"] = [run for run in read["runs"] if run[0] != body]


def land_twice(events):
    runs = last_reads(events)[0]["runs"]
    runs.append([*runs[0][:3], runs[-1][3]])


def land_in_part(events):
    next(run for run in last_reads(events)[0]["runs"] if run[2] > 1)[2] -= 1


def land_though_refused(events):
    acked_probes(events)[0]["status"] = 503


def leave_a_gap(events):
    del last_chain(events)[5]


def fork(events):
    next(e for e in select(events, "history", final=False, status=200) if e["versions"])["versions"][0]["time"] = "another"


def lower_a_ticket(events):
    last_chain(events)[-1]["ticket"] = "0.1"


def land_too_early(events):
    probes = acked_probes(events)
    probes[0].update(start=probes[-1]["end"] + 1, end=probes[-1]["end"] + 2)


def tell_two_false(events):
    events.append(dict(acked_probes(events)[0]))


def stale(op):
    def read_stale(events):
        select(events, op, table="hot", status=200)[0]["start"] = events[-1]["end"]

    return read_stale


def drop_a_row_from_a_read(events):
    next(e for e in select(events, "read", final=False, status=200) if e["runs"])["runs"].pop()


def answer_a_conflict(events):
    acked_probes(events)[0].update(status=409, problem={})


def stall(events):
    expectation = select(events, "expectation")[0]
    expectation["end"] += 16
    probe = next(e for e in acked_probes(events) if e["start"] > expectation["start"])
    probe["end"] += 16
    return probe["node"]


def stall_both_ends(events):
    select(events, "expectation")[0]["link"] = [stall(events)] * 2


def write_while_cut_off(events):
    select(events, "expectation")[0].update(refusing=["node-1"], end=events[-1]["end"])


def write_in_both_halves(events):
    select(events, "expectation")[0].update(halves=[["node-1"], ["node-1"]], end=events[-1]["end"])


FORGERIES = [
    (lose_a_write, "exactly-once"), (land_twice, "exactly-once"), (land_in_part, "atomic"),
    (land_though_refused, "not-written"), (leave_a_gap, "chain"), (fork, "chain"), (lower_a_ticket, "tickets"),
    (land_too_early, "order"), (tell_two_false, "names"), (stale("describe"), "fresh-reads"),
    (stale("iceberg"), "fresh-reads"), (drop_a_row_from_a_read, "read-content"), (answer_a_conflict, "no-conflict"),
    (stall, "within-15s"), (stall_both_ends, "one-link"),
    (write_while_cut_off, "within-5s"), (write_in_both_halves, "one-half"),
]


def unnoticed(events, findings):
    """Yields the name of each forgery that findings lets pass."""
    original = pickle.dumps([e for e in events if e.get("table", "hot") == "hot"])
    for forge, promise in FORGERIES:
        forged = pickle.loads(original)
        forge(forged)
        if promise not in {broken for broken, _ in findings(forged)}:
            yield forge.__name__
