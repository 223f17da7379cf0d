# takes: 40
"""A directory bucket's session must be renewed even if CreateSession is slower than a request, here 300 ms against 5.
The sessions that the node starts with have 70 s left. A few calls must renew them, and no write may be refused."""
import threading
import time

from _mock_aws import Node, Store, credentials, error
from harness import expect, main

BUCKETS, FIRST_END = ["a--use1-az4--x-s3", "b--use1-az5--x-s3", "c--use1-az6--x-s3"], time.time() + 70
started, calls, renewed = threading.Event(), [], set()


def hook(request):
    if "session" in request.query:
        key, end = ("later", time.time() + 300) if started.is_set() else ("first", FIRST_END)
        calls.append(key)
        time.sleep(0.3)
        return 200, f"<CreateSessionResult>{credentials(key, end)}</CreateSessionResult>", {}
    time.sleep(0.005)
    if request.access_key == "first" and time.time() > FIRST_END:
        return error(400, "ExpiredToken", "The provided token has expired.")
    if request.access_key == "later" and request.method == "PUT" and "packs/" in request.key:
        renewed.add(request.bucket)


def case():
    node = Node(Store(hook), "--pack-stores " + ",".join(f"s3://{bucket}" for bucket in BUCKETS)).with_table()
    node.write_until(lambda: False, 2)
    started.set()
    statuses = node.write_until(lambda: len(renewed) == 3 or calls.count("later") > 1000, 80)
    expect(calls.count("later") <= 30, f"{len(statuses)} writes made {calls.count('later')} calls of CreateSession, and {len(renewed)} of 3 sessions were renewed")
    expect(set(statuses) == {200} and renewed, f"writes got {set(statuses)}, and {len(renewed)} of 3 sessions were renewed")


main(case)
