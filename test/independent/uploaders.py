"""Finds the uploader from the metrics, proves that the others use it, and watches them while it fails."""

import contextlib
import time

from cluster import wait_until

DELEGATE_AGAIN_WITHIN = 8 + 15  # A node avoids a slow uploader for up to 8 s.
UPLOAD_WITHIN = 1.1  # A bucket's edge: far above four of the store's requests, and below the time an eviction takes.
UPLOADS = "turntable_write_stage_seconds"


def counts(s, node):
    """Returns how many of a node's writes another node uploaded, how many were uploaded in all, and how many of those slowly."""
    lines = s.client.send(node, "GET", "/metrics").content.decode().splitlines()
    series = {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line.startswith("turntable_"))}
    uploaded = series[f'{UPLOADS}_count{{stage="upload"}}']
    quick = next(value for name, value in series.items() if name.startswith(f'{UPLOADS}_bucket{{stage="upload",le="{UPLOAD_WITHIN}'))
    return series["turntable_delegated_uploads_total"], uploaded, uploaded - quick


def growth(s, before):
    return {node: [now - then for now, then in zip(counts(s, node), earlier)] for node, earlier in before.items()}


def oldest_first(s):
    members = s.client.members(s.cluster.names()[0]).get("nodes", ())
    return [member["name"] for member in sorted(members, key=lambda member: member["incarnation"])]


def by_rank(s):
    """Returns the members in the order in which they are asked to upload: those with fewest turns, and of those the oldest."""
    return sorted(oldest_first(s), key=lambda node: s.client.metric(node, "turntable_held_turns") or 0)


def find_uploader(s):
    """Waits for a second in which the first in rank uploads all its own writes and most of every other node's, and returns it."""
    nodes, grown, found = s.cluster.names(), {}, []

    def all_delegate():
        members = by_rank(s)
        before = {node: counts(s, node) for node in nodes}
        time.sleep(1)
        grown.update(growth(s, before))
        if sorted(members) != sorted(nodes):
            return False
        found[:] = [node for node in members if not grown[node][0]]
        mostly = all(uploaded >= 4 and (node in found or delegated > uploaded / 2) for node, (delegated, uploaded, _) in grown.items())
        return mostly and found == members[:1]

    delegating = wait_until(all_delegate, DELEGATE_AGAIN_WITHIN)
    s.record.require(delegating, "uploader", f"all but the first in rank delegate most uploads (delegated, uploaded, slow): {grown}")
    if not delegating:
        raise RuntimeError("too little was delegated for a fault to prove anything")
    return found[0]


@contextlib.contextmanager
def sparing_all_but(s, *harmed):
    """What happens to these meanwhile neither holds up nor fails an upload of any other node."""
    start, before = s.record.now(), {node: counts(s, node) for node in s.others(*harmed)}
    yield
    slow = {node: count for node, (_, _, count) in growth(s, before).items() if count}
    s.record.require(not slow, "origins", f"no upload takes over {UPLOAD_WITHIN} s while {harmed} fail, from {start:.1f} s: {slow}")
    s.record.add("spared", start=start, nodes=list(before))


@contextlib.contextmanager
def failing_uploader(s):
    uploader = find_uploader(s)
    with sparing_all_but(s, uploader):
        yield uploader
