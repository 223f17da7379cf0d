# needs: readers
"""docs/engines.md: the bucket shows "the last published snapshot". docs/guarantees.md: a pause "may cost time, but never a right answer".
A table is published. The PUT of one version-hint.text is held up on its way, and its node is paused. A row is deleted, another node publishes that,
and an engine sees it gone. Then the old PUT arrives, and the engine sees the deleted row again. If the nodes then stop, it stays so. CONTROL=1 loses that PUT."""
import os
import threading
import time

from _store_proxy import Proxy
from harness import Cluster, expect, main, wait_until
from pyiceberg.table import StaticTable


def case():
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_ENDPOINT_URL_STS="http://127.0.0.1:1")
    c = Cluster("--nodes 3", epoch_length="2s")
    proxy, held, arrives, arrived = Proxy(c), [], threading.Event(), threading.Event()
    c.create("t")
    c.append("t", [{"id": 1}]).ok()
    location = c.call("PATCH", "/v1/tables/t", {"publish": {"every": "4s", "keep": "1h"}}).ok().json()["publish"]["location"]
    store = c.info["store"]
    properties = {"s3.endpoint": store["endpoint"], "s3.access-key-id": store["engine_access_key"], "s3.secret-access-key": store["engine_secret_key"], "client.region": "us-east-1"}

    def published():
        try:
            return sorted(StaticTable.from_metadata(location, properties).scan().to_arrow()["id"].to_pylist())
        except OSError as error:
            return repr(error)

    def hold(request):
        if request.command == "PUT" and "version-hint" in request.path and (not held or request.body == held[0].body and request.client_address[0] == held[0].client_address[0]):
            held.append(request)
            arrives.wait()
            if os.environ.get("CONTROL"):
                arrived.set()
                raise ConnectionError

    assert wait_until(lambda: published() == [1], 40), published()
    proxy.on_request, proxy.on_answer = hold, lambda request, _: request in held and arrived.set()
    c.append("t", [{"id": 2}]).ok()
    assert wait_until(lambda: held, 30, 0.005)
    late = held[0].body
    sleeper = os.popen(f"ss -Htnp state established sport = :{held[0].client_address[1]}").read()
    sleeper = next(name for name in c.nodes if f"pid={c.parts[name]['pid']}," in sleeper)
    c.pause(sleeper)
    proxy.on_request = lambda request: None
    other = next(name for name in c.nodes if name != sleeper)
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/t/rows?where=id.eq.1", node=other).status == 200, 30)
    assert wait_until(lambda: published() == [2], 60), published()
    arrives.set()
    assert arrived.wait(10)
    c.resume(sleeper)
    seen, began = published(), time.monotonic()
    wait_until(lambda: published() == [2], 60)
    expect(seen == [2], f"an engine had read the ids [2], and then read {seen} through the hint {late}, for {time.monotonic() - began:.1f} s with epochs of 2 s")


main(case)
