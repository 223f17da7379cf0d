"""Promise 3. A write is acknowledged, and at once the store is so full that it takes not even an empty object.
A node that starts afterwards has heard of no stamp and can store none, but must return the write."""
from _durability_parts import *
from harness import *


def case():
    c, full = Cluster("--nodes 1"), threading.Event()

    def refuse_uploads(request):
        if full.is_set() and request.command == "PUT":
            request.send_response_only(507)
            request.send_header("Content-Length", 0)
            request.send_header("Connection", "close")
            request.end_headers()
            raise ConnectionError
    c.create("t")
    stop(c)
    Proxy(c, refuse_uploads)
    start(c)
    write(c, "t", 1)
    full.set()
    c.kill(*c.nodes)
    start(c, ready=False)
    expect(wait_until(lambda: ids(c, "t") == [1], 30), f"a read gets {c.call('GET', '/v1/tables/t/rows').text[:200]}")


main(case)
