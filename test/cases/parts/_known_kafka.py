"""Record batches with keys, headers and a chosen time, and single requests about groups."""
import json
import struct
import time
import types

from _ingest_kafka import Connection, _crc32c, _string, _varint

OUTSIDE = struct.pack(">i", -1) + _string("")  # the place of a client that has not joined


def _bytes(data):
    return _varint(-1) if data is None else _varint(len(data)) + data


def batch(records, producer=-1, epoch=-1, sequence=-1, when=None):
    """A record is (key, value, headers). A value that is a dict is sent as JSON."""
    body, when = b"", when or int(time.time() * 1000)
    for i, (key, value, headers) in enumerate(records):
        value = json.dumps(value).encode() if isinstance(value, dict) else value
        record = b"\0\0" + _varint(i) + _bytes(key) + _bytes(value) + _varint(len(headers)) + b"".join(_bytes(k) + _bytes(v) for k, v in headers)
        body += _varint(len(record)) + record
    checked = struct.pack(">hiqqqhii", 0, len(records) - 1, when, when, producer, epoch, sequence, len(records)) + body
    return struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, _crc32c(checked)) + checked


class Client(Connection):
    """The requests of a consumer group, in their oldest versions."""

    def __init__(self, cluster, node=0, token=None):
        super().__init__(types.SimpleNamespace(parts=cluster.parts, nodes=cluster.nodes, token=token or cluster.token), node)

    def join(self, group, topic):
        """Returns the member's place: its generation and its id."""
        subscription = struct.pack(">hi", 0, 1) + _string(topic) + struct.pack(">i", -1)
        body = _string(group) + struct.pack(">i", 60_000) + _string("") + _string("consumer") + struct.pack(">i", 1) + _string("range")
        for _ in range(100):
            answer = self.ask(11, 0, body + struct.pack(">i", len(subscription)) + subscription)
            if (code := struct.unpack_from(">h", answer)[0]) not in (14, 15, 16):
                break
            time.sleep(0.2)
        assert code == 0, code
        at = 6
        for _ in range(3):  # the protocol, the leader and the member
            size = struct.unpack_from(">h", answer, at)[0]
            member, at = answer[at + 2:at + 2 + size].decode(), at + 2 + size
        place = answer[2:6] + _string(member)
        assert self.ask(14, 0, _string(group) + place + struct.pack(">i", 1) + _string(member) + struct.pack(">i", 0))[:2] == b"\0\0"
        return place

    def begin_commit(self, group, topics, offset, place=OUTSIDE, partitions=1, metadata=""):
        offsets = struct.pack(">i", partitions) + b"".join(struct.pack(">iq", p, offset) + _string(metadata) for p in range(partitions))
        frame = struct.pack(">hhih", 8, 2, 0, -1) + _string(group) + place + struct.pack(">qi", -1, len(topics)) + b"".join(_string(t) + offsets for t in topics)
        self.link.sendall(struct.pack(">i", len(frame)) + frame)

    def finish_commit(self):
        return struct.unpack(">h", self.incoming.read(struct.unpack(">i", self.incoming.read(4))[0])[-2:])[0]

    def commit(self, *words, **more):
        """Returns the error code, and tries again where a client would."""
        for _ in range(100):
            self.begin_commit(*words, **more)
            if (code := self.finish_commit()) not in (14, 15, 16):
                break
            time.sleep(0.2)
        return code

    def committed(self, group, topic):
        answer = self.ask(9, 1, _string(group) + struct.pack(">i", 1) + _string(topic) + struct.pack(">ii", 1, 0))
        return struct.unpack_from(">q", answer, 14 + len(topic))[0]
