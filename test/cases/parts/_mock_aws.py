"""A mock of S3 and STS that follows their documents, and a node that uses it. Every AWS endpoint is on loopback, and all keys are made up."""
import http.server
import itertools
import json
import os
import pathlib
import re
import sys
import tempfile
import threading
import time
import types
import urllib.parse
import zlib
from xml.sax.saxutils import unescape

from harness import BINARY, Cluster, wait_until

_ports = itertools.count(20000, 10)


def iso(at):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at))


def error(status, code, message="", headers=None):
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>", headers or {}


def credentials(key, end):
    return f"<Credentials><AccessKeyId>{key}</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>{iso(end)}</Expiration></Credentials>"


def from_sts(action, key, end):
    return 200, f"<{action}Response><{action}Result>{credentials(key, end)}</{action}Result></{action}Response>", {}


class Store(http.server.ThreadingHTTPServer):
    """S3 in memory. hook(request) may answer in its place. A bucket named …--x-s3 lists as a directory bucket does."""
    daemon_threads, request_queue_size = True, 512

    def __init__(self, hook=lambda request: None):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.hook, self.objects, self.uploads, self.requests, self.url = hook, {}, {}, [], f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *arguments):
        if not isinstance(sys.exc_info()[1], OSError):  # A node may hang up at any time.
            super().handle_error(*arguments)

    def serve(self, r):
        if r.method == "GET" and not r.key:
            return self.list(r)
        if "uploads" in r.query or "uploadId" in r.query:
            return self.upload(r)
        if "delete" in r.query:
            for key in re.findall("<Key>(.*?)</Key>", r.body.decode()):
                self.objects.pop((r.bucket, unescape(key)), None)
            return 200, "<DeleteResult/>", {}
        if r.method == "PUT":
            self.objects[r.bucket, r.key] = r.body, time.time()
            return 200, "", {"ETag": '"1"'}
        if r.method == "DELETE":
            self.objects.pop((r.bucket, r.key), None)
            return 204, "", {}
        return self.get(r) if r.key else (200, "", {})

    def list(self, r):
        prefix, directory = r.query.get("prefix", ""), r.bucket.endswith("--x-s3")
        if directory and ("start-after" in r.query or prefix and not prefix.endswith("/")):
            return error(400, "InvalidRequest", "a directory bucket has no start-after, and only prefixes that end in a slash")
        order = (lambda key: f"{zlib.crc32(key.encode()):08x}") if directory else str
        after = bytes.fromhex(r.query["continuation-token"]).decode() if "continuation-token" in r.query else r.query.get("start-after", "")
        found = sorted((order(key), key, *kept) for (bucket, key), kept in self.objects.copy().items() if bucket == r.bucket and key.startswith(prefix) and order(key) > after)
        page = found[:min(int(r.query.get("max-keys", 1000)), 1000)]
        more = f"<NextContinuationToken>{page[-1][0].encode().hex()}</NextContinuationToken>" if len(page) < len(found) else ""
        items = "".join(f"<Contents><Key>{urllib.parse.quote_plus(key, '/')}</Key><Size>{len(body)}</Size><LastModified>{iso(at)}</LastModified></Contents>" for _, key, body, at in page)
        return 200, f"<ListBucketResult><EncodingType>url</EncodingType><IsTruncated>{json.dumps(bool(more))}</IsTruncated>{more}{items}</ListBucketResult>", {}

    def upload(self, r):
        if "uploads" in r.query:
            self.uploads[name := os.urandom(8).hex()] = {}
            return 200, f"<InitiateMultipartUploadResult><UploadId>{name}</UploadId></InitiateMultipartUploadResult>", {}
        if (parts := self.uploads.get(r.query["uploadId"])) is None:
            return error(404, "NoSuchUpload")
        if r.method == "PUT":
            parts[int(r.query["partNumber"])] = r.body
            return 200, "", {"ETag": '"1"'}
        del self.uploads[r.query["uploadId"]]
        if r.method == "POST":
            self.objects[r.bucket, r.key] = b"".join(parts[number] for number in sorted(parts)), time.time()
        return 200, "<CompleteMultipartUploadResult/>", {}

    def get(self, r):
        if not (kept := self.objects.get((r.bucket, r.key))):
            return error(404, "NoSuchKey")
        body, headers = kept[0], {"ETag": '"1"', "Last-Modified": time.strftime("%a, %d %b %Y %T GMT", time.gmtime(kept[1]))}
        if not (asked := re.fullmatch(r"bytes=(\d*)-(\d*)", r.headers.get("Range", ""))):
            return 200, body, headers
        first, last = (int(asked[1]), min(int(asked[2] or len(body)), len(body) - 1)) if asked[1] else (max(0, len(body) - int(asked[2])), len(body) - 1)
        if first >= len(body):
            return error(416, "InvalidRange")
        return 206, body[first:last + 1], {**headers, "Content-Range": f"bytes {first}-{last}/{len(body)}"}


class _Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self):
        url, length = urllib.parse.urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        if len(sent := self.rfile.read(length)) < length:
            raise ConnectionAbortedError
        bucket, _, key = urllib.parse.unquote(url.path)[1:].partition("/")
        signed = re.search(r"Credential=([^/]*)/\d+/([^/]*)/", self.headers.get("Authorization", "")) or [None] * 3
        request = types.SimpleNamespace(method=self.command, bucket=bucket, key=key, query=dict(urllib.parse.parse_qsl(url.query, True)), headers=self.headers,
                                        body=sent, access_key=signed[1], region=signed[2], sts={} if bucket else dict(urllib.parse.parse_qsl(sent.decode())))
        self.server.requests.append(request)
        status, body, headers = self.server.hook(request) or self.server.serve(request)
        body = body.encode() if isinstance(body, str) else body
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = answer


def has_checksum(request):
    return any(re.fullmatch("content-md5|x-amz-checksum-(crc|sha).*", name.lower()) for name in request.headers)


class Node(Cluster):
    """One node on a Store, with a bundled catalog unless one is given. Other keywords set its environment, where None removes a variable."""

    def __init__(self, aws, flags="", store="s3://freight", catalog=None, **variables):
        super(Cluster, self).__init__(pathlib.Path(tempfile.mkdtemp()))  # without `turntable up`
        self.token, self.nodes, self.parts = os.urandom(32).hex(), ["node"], {}
        (self.directory / "logs").mkdir()
        # Nothing is inherited. The SDK's credential chain ignores AWS_ENDPOINT_URL, so STS has a variable of its own. The proxy is a dead end for all else.
        environment = {"HOME": self.directory, "TMPDIR": self.directory, "TURNTABLE_SECRET": os.urandom(32).hex(), "TURNTABLE_TOKEN": self.token,
                       "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "made-up", "AWS_SECRET_ACCESS_KEY": "made-up", **variables,
                       "AWS_EC2_METADATA_DISABLED": "true", "AWS_ENDPOINT_URL": aws.url, "AWS_ENDPOINT_URL_STS": aws.url, "HTTPS_PROXY": aws.url}
        env = [f"{name}={value}" for name, value in environment.items() if value is not None]
        bundled, door, peers = (f"127.0.0.1:{next(_ports)}" for _ in range(3))
        if not catalog:
            self.parts["catalog"] = {"env": env, "argv": [BINARY, "catalog", "--dir", self.directory / "catalog", "--listen", bundled]}
        self.parts["node"] = {"env": env, "url": f"http://{door}", "argv": [
            BINARY, "node", "--catalog", catalog or f"https://{bundled}", "--store", store, "--listen", door, "--advertise", "127.0.0.1", "--peer-listen", peers, *flags.split()]}
        self.start(*self.parts)

    def down(self):
        self.kill(*self.parts)

    def last_words(self):
        return self.log("node").strip().rpartition("\n")[2]

    def with_table(self):
        """Waits for the node, and makes the table `scans`."""
        assert self.await_ready(), self.last_words()
        self.create("scans")
        return self

    def works(self, seconds=30):
        return self.await_ready(seconds=seconds) and self.with_table().append("scans", [{"id": 1}]).status == 200 and len(self.rows("scans")) == 1

    def write_until(self, done, seconds):
        """Four clients write. Returns the status of each write."""
        statuses = []
        write = lambda: statuses.append(self.append("scans", [{"id": 1}]).status) or done()
        writers = [threading.Thread(target=wait_until, args=(write, seconds, 0.02)) for _ in range(4)]
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
        return statuses
