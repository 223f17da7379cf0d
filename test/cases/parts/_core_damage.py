"""A store that is not the bundled one, and so gives no checksum with an object. A bit of one answer can be flipped on its way."""
import re

from _durability_parts import Forwarder, Proxy, s3, start, stop


class Flipper(Forwarder):
    def do_GET(self):
        status, answer, headers = s3(self.server.cluster, "GET", self.path, b"", {k: v for k, v in self.headers.items() if re.match("(?i)range|if-", k)})
        answer = self.server.alter(self.path, answer) if status in (200, 206) else answer
        self.send_response_only(status)
        for name, value in headers:
            if not re.match("(?i)turntable-|x-amz-checksum|content-length|transfer-encoding", name):
                self.send_header(name, value)
        self.send_header("Content-Length", len(answer))
        self.end_headers()
        self.wfile.write(answer)


class ForeignStore(Proxy):
    def __init__(self, c):
        stop(c)
        super().__init__(c)
        self.RequestHandlerClass, self.wanted, self.flipped = Flipper, None, []
        start(c)

    def flip_once(self, pattern):
        self.wanted = pattern

    def alter(self, path, body):
        if not (body and self.wanted and re.search(self.wanted, path.partition("?")[0])):
            return body
        self.wanted, at = None, len(body) // 2
        self.flipped.append(path)
        return body[:at] + bytes([body[at] ^ 1]) + body[at + 1:]
