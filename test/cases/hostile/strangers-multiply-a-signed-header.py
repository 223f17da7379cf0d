"""docs/security.md: only a signed request gets into the bundled store, and its memory is bounded.
A stranger with no keys sends 64 requests of 60 KB. Each claims to have signed one long header under 2,300 spellings of its name."""
import base64, itertools
from harness import *
from _hostile_parts import *


def case():
    cluster = Cluster("--nodes 1")
    store = urllib.parse.urlsplit(cluster.call("GET", "/iceberg/v1/config").ok().json()["defaults"]["s3.endpoint"])
    spellings = ";".join(map("".join, itertools.islice(itertools.product(*["aA"] * 12), 2300)))
    session = base64.urlsafe_b64encode(b'{"Expires":"2999-01-01T00:00:00Z"}').decode().rstrip("=")
    request = ("GET /turntable/x HTTP/1.1\r\nHost: x\r\nX-Amz-Date: 20260101T000000Z\r\nX-Amz-Content-Sha256: UNSIGNED-PAYLOAD\r\n"
               f"X-Amz-Security-Token: {session}\r\n{'a' * 12}: {'v' * 30_000}\r\n"
               "Authorization: AWS4-HMAC-SHA256 Credential=TTSESSION/20260101/us-east-1/s3/aws4_request, Signature=0, "
               f"SignedHeaders=x-amz-date;x-amz-content-sha256;x-amz-security-token;{spellings}\r\n\r\n").encode()
    limit = MemoryLimit(cluster, *cluster.names("store"))
    links = [socket.create_connection((store.hostname, store.port), timeout=60) for _ in range(64)]
    try:
        for link in links:
            link.sendall(request)
        for link in links:
            link.recv(1)
    except OSError as error:
        print(error)
    return limit.expect_alive(f"{len(links)} unsigned requests of {len(request) // 1000} KB")


main(case)
