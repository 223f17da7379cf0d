"""Single Fetch and ListOffsets requests, without a client's own logic."""
import struct

from _ingest_kafka import Connection, _string


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def get(self, form):
        values = struct.unpack_from(">" + form, self.data, self.at)
        self.at += struct.calcsize(">" + form)
        return values if len(values) > 1 else values[0]

    def span(self, size):
        self.at += max(size, 0)
        return None if size < 0 else self.data[self.at - size:self.at]

    def varint(self):
        n = shift = 0
        while True:
            byte, self.at = self.data[self.at], self.at + 1
            n, shift = n | (byte & 127) << shift, shift + 7
            if byte < 128:
                return n >> 1 ^ -(n & 1)


def records_in(data):
    """Returns (offset, timestamp, key, value, headers) for each record, and the offset after the last batch."""
    r, records, end = Reader(data), [], None
    while r.at < len(data):
        first, _, _, _, _, _, last, time, _, _, _, _, count = r.get("qiibIhiqqqhii")
        end = first + last + 1
        for _ in range(count):
            r.varint(), r.get("b")
            timestamp, offset, key, value = time + r.varint(), first + r.varint(), r.span(r.varint()), r.span(r.varint())
            records.append((offset, timestamp, key, value, [(r.span(r.varint()), r.span(r.varint())) for _ in range(r.varint())]))
    return records, end


class Wire(Connection):
    def fetch(self, topic, offsets, wait=500, most=1 << 20):
        """Maps each partition to (error code, high watermark, records, next offset)."""
        body = struct.pack(">iiiibi", -1, wait, 1, 50 << 20, 0, 1) + _string(topic) + struct.pack(">i", len(offsets))
        r = Reader(self.ask(1, 4, body + b"".join(struct.pack(">iqi", p, o, most) for p, o in offsets.items())))
        r.get("ii"), r.span(r.get("h"))
        answers = {}
        for _ in range(r.get("i")):
            partition, code, high, _, _aborted = r.get("ihqqi")
            records, end = records_in(r.span(r.get("i")) or b"")
            answers[partition] = code, high, [x for x in records if x[0] >= offsets[partition]], offsets[partition] if end is None else end
        return answers

    def offsets(self, topic, when, partitions=range(16)):
        """Maps each partition to (error code, timestamp, offset). when is -1 for the end, -2 for the start, or a time."""
        body = struct.pack(">ii", -1, 1) + _string(topic) + struct.pack(">i", len(partitions)) + b"".join(struct.pack(">iq", p, when) for p in partitions)
        r = Reader(self.ask(2, 1, body))
        r.get("i"), r.span(r.get("h"))
        return {answer[0]: answer[1:] for answer in (r.get("ihqq") for _ in range(r.get("i")))}
