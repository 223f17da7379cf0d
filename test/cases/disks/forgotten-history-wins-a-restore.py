"""Promises 1 and 2. Two writes land as versions 2 and 3, and their node is frozen while the stamps are on their way. The catalog comes back from a snapshot
of just before, and version 2 goes to another write, which is acknowledged, gets a checkpoint, and has its packs collected. Then the catalog is lost, and the stamps
arrive, as when that node wakes. A restore from a routine backup prefers the history that no client was told of. Its packs are gone, so the table comes
back empty, although a sound checkpoint has every acknowledged row."""
import urllib.parse

from _forgotten import Forgotten
from harness import main, wait_until


def case():
    history = Forgotten(backup="routine.backup", later_epochs="250ms")  # Short epochs only bring the checkpoint and garbage collection sooner.
    c, stored, deleted = history.cluster, set(), []

    def note(request):
        if request.command == "PUT" and request.body and ("/packs/" in request.path or "/stamps/" in request.path):
            stored.add(urllib.parse.unquote(request.path).rpartition("/")[2])
        elif request.command in ("POST", "DELETE"):
            deleted.append(urllib.parse.unquote(request.path) + request.body.decode(errors="replace"))
    history.proxy.before = note
    history.write(10)
    its_packs = set(stored)
    assert wait_until(lambda: all(key in "".join(deleted) for key in its_packs), 90), "the write's packs were never collected"
    c.kill("node-2", "node-3", "catalog-1")
    history.deliver_stamps()
    c.kill("node-1")
    history.lose_catalog_and_restore("routine.backup")


main(case)
