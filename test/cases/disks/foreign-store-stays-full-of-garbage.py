# takes: 40
"""A stall for good. Another store than the bundled one reaches its quota just after a write, before a rollback marker has followed it. It then takes no object,
however small, until something is deleted. It has a file that a failed checkpoint has left, so garbage collection must make room. Short epochs only compress time."""
from _durability_parts import *
from harness import *


def case():
    c, refused = Cluster("--nodes 1", epoch_length=SHORT), []

    def keep_quota(request):
        if request.command == "PUT" and any(word in request.path for word in refused):
            request.send_response_only(507)
            request.send_header("Content-Length", 0)
            request.send_header("Connection", "close")
            request.end_headers()
            raise ConnectionError
    c.create("t"), c.create("u")
    stop(c)
    Proxy(c, keep_quota)
    start(c)
    write(c, "t", 1)
    await_checkpoint(c, "t")
    refused.append("markers/")
    write(c, "u", 2)
    refused.append("/")
    garbage = "tables/1/data/00000001-" + "a" * 20 + ".parquet"
    put(c, garbage, bytes(1000))
    expect(wait_until(lambda: garbage not in keys(c, "tables/1/data/"), 150), "after 150 s the store is still full, and its garbage is still there")
    refused.clear()
    expect(wait_until(lambda: c.append("t", [{"id": 3}], key="after").status == 200, 15), "the store has room again, but no write is taken")
    expect(ids(c, "t") == [1, 3] and ids(c, "u") == [2], "the tables have other rows than were written")


main(case)
