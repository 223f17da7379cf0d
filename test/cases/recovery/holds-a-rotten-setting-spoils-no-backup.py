"""docs/recovery.md, "A damaged catalog". One bit flips in a token's record in a stock etcd. A backup must name that record, and leave the
earlier backup alone. A restore into an emptied etcd must then bring back the sound record, and what came after that backup."""
import re

from _durability_parts import flip, ids, must, start, stop, tool, write
from _stock_etcd import Etcd
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    etcd = Etcd(c)
    c.create("zebra")
    must(tool(c, "backup", "saved", catalog=etcd.url))
    saved = (c.directory / "saved").read_bytes()
    victim = c.new_token("victim", "read", tables=["zebra", "okapiokapi"])
    write(c, "zebra", 1)
    stop(c, *c.nodes)
    stop(c, "etcd")
    database = c.directory / "etcd/member/snap/db"
    places = [found.start() for found in re.finditer(b"okapiokapi", database.read_bytes())]  # All but one are in free pages or old revisions.
    assert places
    for place in places:
        flip(database, place + 1)
    etcd.run("etcd", 2379)

    refused = tool(c, "backup", "saved", catalog=etcd.url)
    expect(refused.returncode != 0 and "victim" in refused.said and "A damaged catalog" in refused.said, f"the backup said: {refused.said}")
    expect((c.directory / "saved").read_bytes() == saved, "the earlier backup was replaced")

    c.kill("etcd")
    etcd.run("emptied", 2379)
    must(tool(c, "restore", "saved", catalog=etcd.url))
    start(c)
    expect(wait_until(lambda: ids(c, "zebra", token=victim) == [1], 30), "the token or the row is lost")
    expect("okapiokapi" in c.call("GET", "/v1/tokens").ok().text, "the damage was restored")


main(case)
