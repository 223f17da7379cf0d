# takes: 70
"""docs/guarantees.md: a network cut may cost time, but never a right answer. docs/kafka.md: Debezium keeps a keyed table equal to its source.
Kafka Connect is cut off, and is killed and started again meanwhile. Once the cut has healed, the new process sends an update again, and then the row's delete.
The kernel then retransmits the dead process's batch with that update. It has another producer id, so it lands, and the deleted row is back for good,
although the event has an earlier place in Postgres's log. The control has the same cut without the restart. This needs Debian's postgresql and .venv-connect."""
import subprocess
import time

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    port = c.parts[c.nodes[0]]["kafka"].rpartition(":")[2]

    def unsent():
        sockets = subprocess.check_output(["ss", "-Htn", f"dport = :{port}"], text=True)
        return any(int(line.split()[2]) > 500 for line in sockets.splitlines())

    def play(source, worker, restarts):
        source.sql("insert into orders values (1, 'new')")
        assert wait_until(lambda: c.rows("orders"), 120)
        rule = f"table ip cuts {{ chain input {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
        source.sql("update orders set state = 'paid'")
        assert wait_until(unsent, 30)
        if restarts:
            worker.kill()
            worker.wait()
        source.sql("delete from orders")
        time.sleep(15)  # TCP tries after about 13 s, and then after about 26 s.
        c.heal()
        if restarts:
            subprocess.Popen(worker.args, stderr=subprocess.DEVNULL)
        assert wait_until(lambda: not c.rows("orders"), 120)
        assert wait_until(lambda: not unsent(), 120)
        wait_until(lambda: c.rows("orders"), 3)
        return c.rows("orders")

    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, state text)")
        mirror(c, "orders", "state:string")
        source.send_whole_rows()
        worker = connect(c, worker=["offset.flush.interval.ms=1000"])
        assert not play(source, worker, restarts=False)
        rows = play(source, worker, restarts=True)
    expect(not rows, f"once it had caught up, the table went back to {rows}, and Postgres has no row")


main(case)
