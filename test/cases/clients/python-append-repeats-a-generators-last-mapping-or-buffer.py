# needs: python
"""What python-append-repeats-a-generators-last-row showed is still so for a mapping that is no dict, and for a memoryview of a buffer that is filled anew.
Both are taken without an error. The control yields a dict and a bytearray."""
import collections
import io

import turntable
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    client = turntable.Client([c.url()], c.token)

    def landed(table, rows):
        c.create(table, id="long", chunk="binary")
        client.append(table, rows)
        return [(row["id"], row["chunk"]) for row in client.read(table).to_pylist()]

    def chunks(row, view):
        file, buffer = io.BytesIO(b"aabbcc"), bytearray(2)
        while file.readinto(buffer):
            row.update(id=file.tell(), chunk=view(buffer))
            yield row
    wanted = [(2, b"aa"), (4, b"bb"), (6, b"cc")]
    assert landed("control", chunks({}, lambda buffer: buffer)) == wanted
    got = landed("mapping", chunks(collections.UserDict(), bytes)), landed("view", chunks({}, memoryview))
    expect(got == (wanted, wanted), f"a UserDict lands as {got[0]}, and a memoryview as {got[1]}")


main(case)
