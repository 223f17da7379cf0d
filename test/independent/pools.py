"""Finds the carriers from the metrics, proves that pooling goes on, and watches passengers while a carrier fails."""

import contextlib
import math
import time

from cluster import wait_until

POOL_SIZE = 12
POOL_AGAIN_WITHIN = 32 + 15  # A passenger does without a slow carrier for up to 32 s.
UPLOAD_WITHIN = 1.1  # A bucket's edge: far above four of the store's requests, and below the time an eviction takes.
UPLOADS = "turntable_write_stage_seconds"


def counts(s, node):
    """Returns how many of a node's files were pooled, how many were uploaded in all, and how many of those slowly."""
    lines = s.client.send(node, "GET", "/metrics").content.decode().splitlines()
    series = {name: float(value) for name, _, value in (line.rpartition(" ") for line in lines if line.startswith("turntable_"))}
    uploaded = series[f'{UPLOADS}_count{{stage="upload"}}']
    quick = next(value for name, value in series.items() if name.startswith(f'{UPLOADS}_bucket{{stage="upload",le="{UPLOAD_WITHIN}'))
    return series["turntable_pooled_files_total"], uploaded, uploaded - quick


def growth(s, before):
    return {node: [now - then for now, then in zip(counts(s, node), earlier)] for node, earlier in before.items()}


def carriers(s):
    """Waits for a second in which each pool has one carrier and all other nodes pool most files. Returns the carriers, oldest first."""
    nodes, grown, found = s.cluster.names(), {}, []

    def all_pool():
        members = sorted(s.client.members(nodes[0]).get("nodes", ()), key=lambda member: member["incarnation"])
        oldest_first = [member["name"] for member in members]
        before = {node: counts(s, node) for node in nodes}
        time.sleep(1)
        grown.update(growth(s, before))
        if sorted(oldest_first) != sorted(nodes):
            return False
        found[:] = [node for node in oldest_first if not grown[node][0]]
        mostly = all(uploaded >= 4 and (node in found or pooled > uploaded / 2) for node, (pooled, uploaded, _) in grown.items())
        return mostly and found[:1] == oldest_first[:1] and len(found) == math.ceil(len(nodes) / POOL_SIZE)

    pooling = wait_until(all_pool, POOL_AGAIN_WITHIN)
    s.record.require(pooling, "pooling", f"all but the carriers {found} pool most files (pooled, uploaded, slow): {grown}")
    if not pooling:
        raise RuntimeError("too little was pooled for a fault to prove anything")
    return found


@contextlib.contextmanager
def sparing_all_but(s, *harmed):
    """What happens to these meanwhile neither holds up nor fails an upload of any other node."""
    start, before = s.record.now(), {node: counts(s, node) for node in s.others(*harmed)}
    yield
    slow = {node: count for node, (_, _, count) in growth(s, before).items() if count}
    s.record.require(not slow, "passengers", f"no upload takes over {UPLOAD_WITHIN} s while {harmed} fail, from {start:.1f} s: {slow}")
    s.record.add("spared", start=start, nodes=list(before))


@contextlib.contextmanager
def failing_carrier(s, pool=0):
    carrier = carriers(s)[pool]
    with sparing_all_but(s, carrier):
        yield carrier
