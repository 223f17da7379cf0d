# needs: python
# seconds: 700
"""P149, P151, P152, P158 and P159: errands of the number of groups, of consumer groups' members and tokens, of `as_of` and of Python's `follow`.
DISKS=1 has the faults of disks, with restores. parts/_errands_run.py says what an errand is."""
import contextlib
import copy
import json
import os
import struct
import time
from typing import Any

import turntable
from _errands_run import Errand, play
from _ingest_kafka import Connection, _string
from _mixed_clients import in_background, now
from harness import main

COMMIT, POSITION, JOIN, LEAVE, SYNC = (8, 2), (9, 1), (11, 0), (13, 0), (14, 0)  # Kafka's keys, each with a version
UNANSWERED = None, 7, 14, 15, 16
FORBIDDEN, GROUP = (29, 30), _string("relay")
PARTITION = struct.pack(">i", 1) + _string("relayed") + struct.pack(">ii", 1, 0)


def sized(data: bytes) -> bytes:
    return struct.pack(">i", len(data)) + data


def ask(client: Errand, request: tuple[int, int], body: bytes, token: str = "") -> tuple[int | None, bytes]:
    """Returns the error code and the answer of any node."""
    cluster = copy.copy(client.cluster)
    cluster.token = token or cluster.token
    with contextlib.suppress(OSError, struct.error, AssertionError):
        connection = Connection(cluster, client.random.randrange(len(cluster.nodes)))
        answer = connection.ask(*request, GROUP + body)
        return struct.unpack(">h", answer[-2:] if request in (COMMIT, POSITION) else answer[:2])[0], answer
    return None, b""


def commit(client: Errand, member: bytes, offset: int, token: str = "") -> int | None:
    return ask(client, COMMIT, member + struct.pack(">q", -1) + PARTITION + struct.pack(">qh", offset, 0), token)[0]


def join(client: Errand) -> bytes | None:
    """Returns a new member's generation and id, as requests spell them."""
    subscription = struct.pack(">hi", 0, 1) + _string("relayed") + sized(b"")
    code, answer = ask(client, JOIN, struct.pack(">ih", 6000, 0) + _string("consumer") + struct.pack(">i", 1) + _string("range") + sized(subscription))
    if code != 0:
        return None
    rest = answer[6:]
    for _ in "protocol", "leader", "member":
        name = rest[:2 + int.from_bytes(rest[:2], "big")]
        rest = rest[len(name):]
    member = answer[2:6] + name
    return member if ask(client, SYNC, member + struct.pack(">i", 1) + name + sized(b"\0\0" + PARTITION + sized(b"")))[0] == 0 else None


def replaced_members(client: Errand) -> None:
    """One member after another leaves or falls silent. Former members, and a token for another table, go on committing an offset that no other does."""
    client.create("relayed", id="long")
    stranger, former, confirmed, sent = client.token(right="read", tables=["followed"])[1], [], -1, 0
    for _ in client.rounds(0.1):
        if not (member := join(client)):
            continue
        for _ in range(5):
            if commit(client, member, sent := sent + 1) == 0:
                confirmed = sent
            for old in former[-2:]:
                client.verdict("P151", "replaced-member-committed", commit(client, old, 1 << 40) != 0, old)
            for code in commit(client, member, 1 << 41, stranger), ask(client, POSITION, PARTITION, stranger)[0]:
                if code not in UNANSWERED:
                    client.verdict("P152", "other-token-not-refused", code in FORBIDDEN, code)
            code, answer = ask(client, POSITION, PARTITION)
            if code == 0:
                found = struct.unpack_from(">q", answer, len(PARTITION))[0]
                client.verdict("P151", "wrong-position", confirmed <= found <= sent, (confirmed, found, sent))
        former.append(member)
        if client.chance(0.9):
            ask(client, LEAVE, member[4:])
    assert len(former) > 2 and confirmed > 0


def raised_groups(client: Errand) -> None:
    confirmed = sent = 4
    for _ in client.rounds(0.5):
        if client.chance(0.2) and not client.cluster.cli("groups", sent := min(32, sent + 1)).returncode:
            confirmed = sent
        if not (shown := client.cluster.cli("groups", "--json")).returncode:
            client.verdict("P149", "wrong-number-of-groups", confirmed <= json.loads(shown.stdout)["groups"] <= sent, (confirmed, shown.stdout, sent))
    assert confirmed > 4


def reads_by_time(client: Errand) -> None:
    client.create("timed", id="long")
    landed: list[int] = []
    for n, _ in enumerate(client.rounds(0.1)):
        landed.append(client.append("timed", [{"id": n}])["version"])
        history = client.sure("GET", "/v1/tables/timed/versions").ok().lines()
        moment = client.random.choice(history)["time"]
        if moment != history[-1]["time"]:
            version = max(entry["version"] for entry in history if entry["time"] == moment)
            found = [row["id"] for row in client.rows("timed", f"?as_of={moment}")]
            client.verdict("P158", "wrong-rows-at-a-time", found == [i for i, at in enumerate(landed) if at <= version], (moment, version, found[-3:]))


def python_follower(client: Errand) -> None:
    client.create("followed", id="long")
    found: list[Any] = []

    def follow() -> None:
        for row in turntable.Client([client.cluster.url(node) for node in client.cluster.nodes], client.cluster.token).follow("followed"):
            found.append(row["id"])
    following, sent = in_background(follow), 0
    for _ in client.rounds(0.02):
        sent += client.append("followed", [{"id": sent + i} for i in range(client.random.choice([1, 3, 200]))])["rows"]
    client.await_calm()
    deadline = now() + 15
    while len(found) < sent and now() < deadline:
        time.sleep(0.1)
    client.verdict("P159", "follower-got-wrong-rows", found == list(range(sent)), (len(found), sent, following.is_alive()))


main(lambda: play([replaced_members, raised_groups, reads_by_time, python_follower], [], disks=bool(os.environ.get("DISKS"))))
