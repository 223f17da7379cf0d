"""Promise 1; docs/reference/clients.md: "If the name passes to another table during a call, the rows land in one of the two. The receipt says
Former if that is the old one." docs/reference/load.md: after a load has stopped, the same command lands "every row once, in the file's order".
A table is rotated (renamed, and made anew) after the first piece of a large frame, and of a load, has landed."""
# needs: python
import os, signal, subprocess, sys, tempfile
from harness import BINARY, Cluster, expect, main, wait_until

ROWS = 20_000


def case():
    cluster, wrong = Cluster("--nodes 1 --store-latency 200ms"), []

    def ids(table):
        reply = cluster.call("GET", f"/v1/tables/{table}/rows?columns=id")
        return [row["id"] for row in reply.lines()] if reply.status == 200 else []

    def rotate(table):
        assert wait_until(lambda: cluster.call("GET", f"/v1/tables/{table}").json()["rows"], 30, 0.01)
        writer.send_signal(signal.SIGSTOP)  # so that it never finds the name free
        cluster.call("PATCH", f"/v1/tables/{table}", {"name": table + "_old"}).ok()
        cluster.create(table)
        writer.send_signal(signal.SIGCONT)

    cluster.create("frames")
    program = f"""import pyarrow, turntable
db = turntable.Client({cluster.url()!r}, {cluster.token!r})
print(db.append("frames", pyarrow.table({{"id": range({ROWS}), "val": ["x" * 2000] * {ROWS}}}), producer="depot", sequence=1))"""
    writer = subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE, text=True)
    rotate("frames")
    receipt, old, new = writer.communicate()[0], ids("frames_old"), ids("frames")
    if writer.returncode == 0 and old and new:
        wrong.append(f"a frame got {receipt}, but has {len(old)} rows in the old table and {len(new)} in the new")

    cluster.create("files")
    with open(os.path.join(tempfile.mkdtemp(), "files.csv"), "w") as file:
        file.write("id,val\n" + "".join(f"{n},{'x' * 600}\n" for n in range(ROWS)))
    writer = subprocess.Popen([BINARY, "load", file.name, "--dir", cluster.directory], stdout=subprocess.PIPE, text=True)
    rotate("files")
    said, old, new = writer.communicate()[0].rpartition(": ")[2], ids("files_old"), ids("files")
    if writer.returncode == 0 and old and new:
        wrong.append(f"load said {said!r}, but has {len(old)} rows in the old table and {len(new)} in the new")
    if writer.returncode == 0 and cluster.cli("load", file.name).returncode == 0 and (now := ids("files")) != new:
        wrong.append(f"the same command again added {len(now) - len(new)} rows, of which {len(set(old) & set(now))} are in both tables; in order: {now == sorted(now)}")
    expect(not wrong, "; ".join(wrong))


main(case)
