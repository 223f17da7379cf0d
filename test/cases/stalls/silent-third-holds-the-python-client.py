# needs: python
"""Promise 4. Three of nine nodes go silent, as a zone does, and they come first in the list of URLs. The other six take writes.
Every Python client with default settings must have its write acknowledged within 15 s. About a quarter meet two silent nodes or more, which costs at least 20 s.

The client shuffles its URLs, which is why there are many here."""
import concurrent.futures
import time

import turntable
from _silent_third import PATIENCE, silent_third
from harness import main

CLIENTS = 150


def depots(urls, token):
    def depot(i):
        began = time.monotonic()
        turntable.Client(urls, token).append("t", [{"id": i}])
        return time.monotonic() - began
    done, _ = concurrent.futures.wait([concurrent.futures.ThreadPoolExecutor(1).submit(depot, i) for i in range(CLIENTS)], PATIENCE + 1)
    for error in {repr(each.exception()) for each in done if each.exception()}:
        print(error)
    return CLIENTS, [each.result() for each in done if not each.exception()]


main(lambda: silent_third(depots))
