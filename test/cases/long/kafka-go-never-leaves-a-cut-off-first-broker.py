# needs: kafka
# takes: 110
"""docs/guarantees.md: a cut-off node may cost time, and the rest carry on. kafka-go's consumers are given all three nodes. The first is cut off from the cluster,
but clients still reach it. It lets them sign in, and kafka-go asks only the first node that does so for its coordinator. So the groups that this node
coordinated never move, and get EOF for as long as the cut lasts. CONTROL=1 lists that node last."""
import os
import pathlib
import shutil
import subprocess
import tempfile
import threading
import time

from _kafka_clients import Printing, brokers, producer, send
from harness import Cluster, expect, main, wait_until


def build():
    """The usual consumer, but with several brokers, and going on after errors."""
    folder = pathlib.Path(shutil.copytree("test/kafka/kafkago", tempfile.mkdtemp() + "/kafkago"))
    text = (folder / "main.go").read_text().replace("os.Args[1:2]", 'strings.Split(os.Args[1], ",")').replace('"os"', '"os"; "strings"')
    (folder / "main.go").write_text(text.replace("log.Fatal(err)", "log.Print(err); continue", 1))
    subprocess.run(["go", "build", "-o", "consumer", "."], cwd=folder, check=True)
    return folder / "consumer"


class Member(Printing):
    def __init__(self, *argv):
        self.counts, self.last_words = [0] * 16, ""
        self.process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        threading.Thread(target=self.listen, daemon=True).start()


def case():
    program, c, members = build(), Cluster(), []
    c.create("scans")
    send(producer(c), "scans", [{"id": 0}])
    for n in range(6):
        c.call("PUT", f"/v1/topics/g{n}", {"table": "scans"}).ok()
        members.append(Member(program, ",".join(brokers(c)[::-1 if os.environ.get("CONTROL") else 1]), f"g{n}", c.token, "consume"))
    assert wait_until(lambda: all(m.counts[0] for m in members), 60)
    c.cut(c.nodes[:1], [name for name in c.parts if name != c.nodes[0]])
    time.sleep(8)
    sender = producer(c, bootstrap_servers=",".join(brokers(c)[1:]))
    for partition in range(16):
        send(sender, "scans", [{"id": 1}], partition=partition)
    wait_until(lambda: all(all(m.counts) for m in members), 90)
    stuck = [m.last_words for m in members if not all(m.counts)]
    expect(not stuck, f"98 s after one node of three was cut off, {len(stuck)} of 6 groups lack records: {stuck}")


main(case)
