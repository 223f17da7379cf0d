# takes: 40
"""Keys from a web identity, as on EKS, must be renewed in time although the node's clock is 2 s behind the store's. The keys that the node
starts with have 30 s left, and later ones an hour. No write may be refused, and STS may not be asked for each request."""
import pathlib
import tempfile
import threading
import time

from _mock_aws import Node, Store, error, from_sts
from harness import expect, main

ACTION, FIRST_END = "AssumeRoleWithWebIdentity", int(time.time()) + 30
started, calls = threading.Event(), []


def hook(request):
    if request.sts.get("Action") == ACTION:
        key, end = ("later", time.time() + 3600) if started.is_set() else ("first", FIRST_END)
        calls.append(key)
        return from_sts(ACTION, key, end)
    if request.access_key == "first" and time.time() + 2 >= FIRST_END:
        return error(400, "ExpiredToken", "The provided token has expired.")


def case():
    identity = pathlib.Path(tempfile.mkdtemp(), "token")
    identity.write_text("made-up")
    node = Node(Store(hook), AWS_ACCESS_KEY_ID=None, AWS_SECRET_ACCESS_KEY=None,
                AWS_ROLE_ARN="arn:aws:iam::123456789012:role/node", AWS_WEB_IDENTITY_TOKEN_FILE=identity).with_table()
    started.set()
    assert time.time() < FIRST_END - 10, "the node took too long to start"
    statuses = node.write_until(lambda: time.time() > FIRST_END + 2, 60)
    expect(set(statuses) == {200}, f"{len(statuses) - statuses.count(200)} of {len(statuses)} writes got {set(statuses) - {200}} as the keys ran out")
    expect(calls.count("later") <= 20, f"STS was asked {calls.count('later')} times for keys that last an hour")


main(case)
