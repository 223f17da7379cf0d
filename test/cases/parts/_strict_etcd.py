"""A cluster on an etcd with users that tells its status only to root, as 3.6.5 does. The nodes have the role that docs/operating.md asks for."""
import base64
import json
import subprocess
import urllib.request

from _durability_parts import empty, set_flag, start
from harness import wait_until

PASSWORD = "made-up"


def ask(url, path, token="", **body):
    request = urllib.request.Request(f"{url}/v3/{path}", json.dumps(body).encode(), {"Authorization": token} if token else {})
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20))
    except OSError:
        return {}


def as_root(url, path, **body):
    return ask(url, path, ask(url, "auth/authenticate", name="root", password=PASSWORD)["token"], **body)


def encoded(key):
    return base64.b64encode(key.encode()).decode()


def move_to_strict_etcd(c, members, **settings):
    """Returns each member's URL by its name, with the leader last, which is also the order of --catalog."""
    binary = str(c.directory / "strict-etcd")
    subprocess.run(["go", "build", "-buildvcs=false", "-o", binary, "test/cases/parts/strict_etcd/main.go"], check=True)
    c.kill(*c.nodes, *c.names("catalog"))
    empty(c, "store")
    urls, peers = ({f"etcd-{i}": f"http://127.0.0.1:{port + i}" for i in range(members)} for port in (2470, 2480))
    for name, url in urls.items():
        config = c.directory / f"{name}.json"
        config.write_text(json.dumps({
            "name": name, "data-dir": str(c.directory / name), "listen-client-urls": url, "advertise-client-urls": url,
            "listen-peer-urls": peers[name], "initial-advertise-peer-urls": peers[name], "log-level": "error", "enable-grpc-gateway": True,
            "initial-cluster": ",".join(map("=".join, peers.items())), **{key.replace("_", "-"): value for key, value in settings.items()}}))
        c.parts[name] = {"role": "extra", "env": [], "argv": [binary, str(config)]}
    c.start(*urls)
    assert wait_until(lambda: all("leader" in ask(url, "maintenance/status") for url in urls.values()), 60)
    statuses = {name: ask(url, "maintenance/status") for name, url in urls.items()}
    urls = {name: urls[name] for name in sorted(urls, key=lambda name: statuses[name]["leader"] == statuses[name]["header"]["member_id"])}

    for user in "root", "turntable":
        assert ask(url, "auth/user/add", name=user, password=PASSWORD) and ask(url, "auth/role/add", name=user)
        assert ask(url, "auth/user/grant", user=user, role=user)
    assert ask(url, "auth/role/grant", name="turntable", perm={"permType": "READWRITE", "key": encoded("/turntable/"), "range_end": encoded("/turntable0")})
    assert ask(url, "auth/enable")
    set_flag(c, "--catalog", ",".join(urls.values()))
    for node in c.nodes:
        c.parts[node]["env"] += ["TURNTABLE_CATALOG_USER=turntable", f"TURNTABLE_CATALOG_PASSWORD={PASSWORD}", "TURNTABLE_COMPACT_CATALOG=false"]
    start(c)
    return urls
