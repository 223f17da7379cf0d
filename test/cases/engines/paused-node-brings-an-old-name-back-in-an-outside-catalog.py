# takes: 45
"""docs/reference/iceberg.md, of an outside catalog: "The entry follows each publication and rename, and goes when the rule does."
A node is paused while it registers a publication. The table is renamed, and another node moves its entry. The first node wakes, and registers
the old name again. That entry must go. It stays, and shows the table as it was before the pause."""
from _engines_outside import *
from harness import *


def case():
    outside = Outside()
    cluster = Cluster(epoch_length="1s", publish_catalog=outside.url)
    patch = lambda table, **change: cluster.call("PATCH", f"/v1/tables/{table}", change, node=awake()).ok()
    paused = []
    awake = lambda: next(name for name in cluster.nodes if name not in paused)

    def pause_client(port):
        sockets = subprocess.check_output(["ss", "-tnp", "sport", "=", f":{port}"], text=True)
        name = next(name for name in cluster.nodes if f"pid={cluster.parts[name]['pid']}," in sockets)
        cluster.pause(name)
        paused.append(name)

    def old_name_stays(table, pause):
        cluster.create(table)
        cluster.append(table, [{"id": 1}]).ok()
        patch(table, publish={"every": "4s", "keep": "7d"})
        assert wait_until(lambda: table in outside.entries, 20)
        if pause:
            outside.on_load[table] = pause_client
        cluster.append(table, [{"id": 2}]).ok()
        assert not pause or wait_until(lambda: paused, 20)
        patch(table, name=f"{table}_renamed")
        assert wait_until(lambda: f"{table}_renamed" in outside.entries and table not in outside.entries, 30)
        cluster.resume(*paused)
        time.sleep(20 if pause else 5)
        return table in outside.entries

    assert not old_name_stays("control", pause=False)
    expect(not old_name_stays("scans", pause=True), f"five publications after a rename, the outside catalog has the old name too: {sorted(outside.entries)}")


main(case)
