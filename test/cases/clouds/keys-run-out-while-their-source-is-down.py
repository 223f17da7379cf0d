# takes: 60
"""Keys last 20 s, and the store's clock is 2 s ahead. STS hangs for the last 6 s of the first keys, and fails for the last 6 s of the next.
Then keys in ~/.aws are rewritten by another program, and the old ones stop working at once.
Under load, no write may be refused or wait for 5 s, and each must be in the table once."""
import pathlib
import tempfile
import time

from _mock_aws import Node, Store, error, from_sts
from _steady_load import Load, percentile
from harness import expect, main

ACTION, LIFE, TROUBLE = "AssumeRoleWithWebIdentity", 20, 6
NO_KEYS = {"AWS_ACCESS_KEY_ID": None, "AWS_SECRET_ACCESS_KEY": None}
ends = {}


def hook(request):
    now = time.time()
    if request.sts.get("Action") == ACTION:
        if 0 < ends.get("key0", 0) - now < TROUBLE:
            time.sleep(TROUBLE)
        elif 0 < ends.get("key1", 0) - now < TROUBLE:
            return error(503, "ServiceUnavailable")
        ends[key := f"key{len(ends)}"] = int(time.time()) + LIFE
        return from_sts(ACTION, key, ends[key])
    if now + 2 >= ends[request.access_key]:
        return error(400, "ExpiredToken", "The provided token has expired.")


def under_load(node, fault):
    load = Load(node.with_table(), rate=100)
    fault()
    load.stop(15)
    expect(load.refusal == "none" and percentile(load.writes, 1) < 5, f"a write waited {percentile(load.writes, 1):.1f} s; the last refusal: {load.refusal}")
    load.check()
    node.down()
    return f"{len(load.writes)} writes waited up to {percentile(load.writes, 1):.2f} s"


def case():
    file = pathlib.Path(tempfile.mkdtemp(), "keys")
    file.write_text("made-up")
    node = Node(Store(hook), **NO_KEYS, AWS_ROLE_ARN="arn:aws:iam::123456789012:role/node", AWS_WEB_IDENTITY_TOKEN_FILE=file)
    with_sts = under_load(node, lambda: time.sleep(2 * LIFE))
    expect(len(ends) < 10, f"STS was asked {len(ends)} times")

    def rewrite(*keys):
        for key in keys:
            old, ends[key] = list(ends), time.time() + 3600
            file.write_text(f"[default]\naws_access_key_id={key}\naws_secret_access_key=s\naws_session_token=t\n")
            ends.update(dict.fromkeys(old, 0))
            time.sleep(3)

    rewrite("first")
    node = Node(Store(hook), **NO_KEYS, AWS_SHARED_CREDENTIALS_FILE=file)
    return f"with STS, {with_sts}; with a file, {under_load(node, lambda: rewrite('second', 'third'))}"


main(case)
