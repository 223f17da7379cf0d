"""A healthy cluster takes a healthy client's writes. One connection keeps 64 writes of nearly 1 KiB under way, which is more than the 32 KiB
up to which a node can tell how old unread requests are. None may be refused. Short epochs only compress time: by default it takes 24 minutes."""
import collections, http.client, json, socket, time, urllib.parse
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1", epoch_length="100ms")
    cluster.create("scans")
    url, body = urllib.parse.urlsplit(cluster.url()), json.dumps({"id": 1, "val": "x" * 700})
    link, codes, began = socket.create_connection((url.hostname, url.port), timeout=60), collections.Counter(), time.monotonic()
    answers = link.makefile("rb")
    for n in range(1 << 30):
        link.sendall((f"POST /v1/tables/scans/rows HTTP/1.1\r\nHost: any\r\nAuthorization: Bearer {cluster.token}\r\nIdempotency-Key: {n}\r\n"
                      f"Content-Type: application/x-ndjson\r\nContent-Length: {len(body)}\r\n\r\n{body}").encode())
        if n >= 64:
            answers.readline()
            headers = http.client.parse_headers(answers)
            codes[json.loads(answers.read(int(headers["Content-Length"]))).get("code")] += 1
        expect(not codes["too_late"] and not codes["key_forgotten"], f"after {time.monotonic() - began:.0f} s its writes had got {dict(codes)}")
        if n >= 64 and (headers["Connection"] == "close" or int(headers.get("Turntable-Epoch", 0)) > 100) or time.monotonic() - began > 90:
            return f"its writes got {dict(codes)}"


main(case)
