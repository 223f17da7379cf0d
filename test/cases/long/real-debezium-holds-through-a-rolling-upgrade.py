# takes: 90
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. The source changes all the time while three nodes are upgraded one by one from format 6, and are then killed.
Connect is stopped only for finish-upgrade, as the changelog says, and needs no new snapshot. This needs Debian's postgresql and .venv-connect."""
import concurrent.futures
import contextlib
import random
import threading

import _known_builds as builds
import harness
from _specs_debezium import Postgres, connect, expect_equal, mirror, restart
from harness import Cluster, main, wait_until


@contextlib.contextmanager
def changing(source):
    done = threading.Event()

    def change():
        while not done.wait(0.05):
            a, b, d = (random.randrange(300) for _ in range(3))
            source.sql(f"insert into notes select n, 0, repeat(md5(random()::text), 80) from generate_series({a}, {a + 9}) n on conflict do nothing;"
                       f"update notes set views = views + 1 where id between {b} and {b + 9}; delete from notes where id between {d} and {d + 4};"
                       f"update notes set id = {d} where id = {b}")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        changes = pool.submit(change)
        try:
            yield
        finally:
            done.set()
    changes.result()


def case():
    builds.build("4b71e2c3")
    c = Cluster("--nodes 3")

    def await_versions():
        wanted = len(c.versions("notes")) + 10
        assert wait_until(lambda: len(c.versions("notes")) >= wanted, 120, 0.5)

    with Postgres() as source:
        source.sql("create table notes (id bigint primary key, views int, body text); alter table notes alter body set storage external")
        source.send_whole_rows()
        mirror(c, "notes", "views:int", "body:string")
        worker = connect(c, worker=["bootstrap.servers=" + ",".join(c.parts[node]["kafka"] for node in c.nodes)])
        for node in c.nodes:
            with changing(source):
                await_versions()
                assert builds.restart(c, node, builds.THIS)
                await_versions()
            expect_equal(c, source, "notes")
        harness.BINARY = builds.THIS
        worker.terminate()
        worker.wait()
        with changing(source):
            assert wait_until(lambda: c.cli("finish-upgrade").returncode == 0, 15)
            restart(worker)
            await_versions()
            for node in c.nodes:
                c.kill(node)
                c.start(node)
                assert c.await_ready()
                await_versions()
        expect_equal(c, source, "notes")
        source.sql("truncate notes; insert into notes values (1, 1, 'last')")
        expect_equal(c, source, "notes")


main(case)
