"""P1: what is acknowledged outlives the catalog. A store becomes so full, between a write's pack and its stamp, that it takes only empty objects. So it
has no room for the version log. Neither the write nor a drop may be acknowledged until there is room. Reads must go on, and the drop take effect."""
from _durability_parts import *
from harness import *


def case():
    c, full = Cluster("--nodes 1 --turns classic"), []  # so that no pack can give the write back

    def keep_quota(request):
        if full and request.command == "PUT" and "/stamps/" in request.path and int(request.headers["Content-Length"]):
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
    full.append(True)
    answers = [c.append("t", [{"id": 2}], key="once").status] + [c.call("DELETE", "/v1/tables/u").status for _ in range(2)]
    expect(answers == [504] * 3, f"without room for their log, a write, a drop and its repeat got {answers}")
    expect(ids(c, "t") == [1, 2] and c.call("GET", "/v1/tables/u").status == 404, "reads do not go on, or the drop has had no effect")
    full.clear()
    expect(wait_until(lambda: c.append("t", [{"id": 2}], key="once").status == 200, 15), "the store has room again, but the repeat is not acknowledged")
    stop(c)
    lose_catalog(c)
    must(restore_anyway(c))
    start(c)
    expect(ids(c, "t") == [1, 2], "the restore has lost an acknowledged write")


main(case)
