"""Plays errands against real processes, under the faults of the mixed history. An errand is a client with tables of its own, which judges its own answers.
SEED, LOAD_SECONDS and RECORD are as in _mixed_run.py. TURNS chooses the turns, and ONLY lists the errands to play."""
import collections, json, multiprocessing, os, pathlib, random, shutil, tempfile, time, traceback, types

from harness import Cluster, expect, wait_until
from _mixed_clients import UNSURE, Client, now
from _mixed_disks import DiskFaults, small_disk
from _mixed_faults import Faults
from _wrong_clock import build_with_wrong_clock, clock_jumps

EPOCH, ERASE_WITHIN, SKEW = 0.5, 75, 600


class Errand(Client):
    def verdict(self, promise, kind, holds, detail=""):
        """`kind` names what would be wrong."""
        self.note("verdict", promise=promise, kind=kind, holds=bool(holds), detail="" if holds else f"at {now() - self.run.begin:.1f} s: {detail}")
        return holds

    def sure(self, method, path, body=None, timeout=5, **options):
        """Repeats a request on any node until it gets a verdict."""
        deadline = now() + 120
        while (reply := self.cluster.call(method, path, body, node=self.any_node(), timeout=timeout, **options)).status in (*UNSURE, 429, 503):
            assert now() < deadline, f"{method} {path} still gets {reply.status} {reply.text[:300]}"
            time.sleep(0.1)
        return reply

    def create(self, table, **columns):
        """With the revision, a late attempt can't create the table again after a drop."""
        def attempt():
            headers = {"Turntable-Revision": self.sure("GET", "/v1/cluster").ok().headers["Turntable-Revision"]}
            return self.sure("PUT", f"/v1/tables/{table}", {"columns": [{"name": name, "type": kind} for name, kind in columns.items()]}, headers=headers)
        while (reply := attempt()).status == 409 and reply.json()["code"] == "overtaken":
            pass
        reply.ok()

    def numbered(self):
        return {"Turntable-Producer": self.name, "Turntable-Sequence": str(next(self.numbers))}

    def append(self, table, rows, query="", **options):
        return self.sure("POST", f"/v1/tables/{table}/rows{query}", rows, headers=self.numbered(), **options).ok().json()

    def rows(self, table, query=""):
        return self.sure("GET", f"/v1/tables/{table}/rows{query}", timeout=30).ok().lines()

    def count(self, table, column="id"):
        return collections.Counter(row[column] for row in self.rows(table, f"?columns={column}"))

    def folder(self, table):
        """The table's prefix in the store."""
        location = self.sure("GET", f"/iceberg/v1/namespaces/default/tables/{table}").ok().json()["metadata-location"]
        return "tables/" + location.split("/tables/")[1].split("/")[0] + "/"

    def token(self, **rights):
        """A request for a token can't be repeated, since the secret is told only once."""
        while True:
            name = f"{self.name}-{next(self.numbers)}"
            if (reply := self.sure("POST", "/v1/tokens", {"name": name, **rights})).status == 201:
                self.note("secret", secret=reply.json()["token"])
                return name, reply.json()["token"]
            assert reply.status == 409, reply.text

    def await_calm(self):
        self.run.calm.wait()


def work(run, errand):
    client = Errand(run, errand.__name__)
    try:
        errand(client)
        client.note("done")
    except Exception:
        client.note("client-failed", error=traceback.format_exc())
    os._exit(0)


def events_of(run):
    return [json.loads(line) for file in sorted(run.folder.iterdir()) for line in file.read_text().splitlines()]


def play(errands, afterwards, wrong_clock=False, disks=False, more_flags="", erase_within=ERASE_WITHIN):
    """`afterwards` are errands that are played one by one, once the others are done."""
    seed, only = int(os.environ.get("SEED", 1)), os.environ.get("ONLY")
    pick, skewed = random.Random(seed), wrong_clock and build_with_wrong_clock()
    flags = f"--turns {os.environ.get('TURNS', 'shared')} --catalog-members 3 --nodes {pick.choice([3, 3, 5])}" + pick.choice(["", "", " --pack-stores 3"])
    cluster = Cluster(f"{flags} {more_flags}", small_disk() if disks else None, epoch_length=f"{EPOCH}s", erase_within=f"{erase_within}s")
    wrong = pick.choice(cluster.nodes) if skewed else None
    if wrong:
        cluster.kill(wrong)
        cluster.parts[wrong]["argv"][0] = skewed
        cluster.parts[wrong]["env"] += clock_jumps(by=SKEW * (1 if seed % 3 else -1), after=3)
        cluster.start(wrong)
        assert cluster.await_ready()
    context = multiprocessing.get_context("fork")
    run = types.SimpleNamespace(cluster=cluster, seed=seed, folder=pathlib.Path(tempfile.mkdtemp()), begin=now(), until=now() + int(os.environ.get("LOAD_SECONDS", 120)),
                                calm=context.Event(), wrong_clock=wrong, restores=disks)
    injector = (DiskFaults if disks else Faults)(Client(run, "faults"))
    errands = [errand for errand in errands if not only or errand.__name__ in only.split(",")]
    for batch in errands, *([errand] for errand in afterwards):
        processes = [context.Process(target=work, args=(run, errand)) for errand in batch]
        for process in processes:
            process.start()
        if not run.calm.is_set():
            injector.play(run.until)
            injector.check_parts()
            run.calm.set()
        wait_until(lambda: not any(process.is_alive() for process in processes), 200)
    events = events_of(run)
    of = lambda op: [event for event in events if event["op"] == op]
    verdicts = of("verdict") + [{"promise": "P78", "kind": "part-exited", "holds": False, "detail": event} for event in of("exit")]
    broken = collections.defaultdict(list)
    for verdict in [verdict for verdict in verdicts if not verdict["holds"]]:
        broken[f"{verdict['promise']} {verdict['kind']}"].append(verdict["detail"])
    print(f"seed {seed}: {flags}; wrong clock: {wrong}")
    print("faults:", ", ".join(f"{fault['begin'] - run.begin:.1f}-{fault['end'] - run.begin:.1f} {fault['kind']} {' '.join(fault['excused'])}" for fault in of("fault")))
    print("checks:", dict(collections.Counter(f"{verdict['promise']} {verdict['kind']}" for verdict in verdicts)))
    for kind, details in broken.items():
        print(*[f"BROKEN {kind} ({len(details)}): {str(detail)[:1200]}" for detail in details[:3]], sep="\n")
    print(*[f"FAILED {event['client']}: {event['error']}" for event in of("client-failed")], sep="\n")
    if kept := os.environ.get("RECORD"):
        pathlib.Path(kept).write_text("".join(json.dumps(event) + "\n" for event in events))
        if broken or of("client-failed"):
            shutil.copytree(cluster.directory / "logs", f"{kept}.logs", dirs_exist_ok=True)
    expect(not broken, f"seed {seed} broke " + ", ".join(broken))
    unfinished = {errand.__name__ for errand in errands + afterwards} - {event["client"] for event in of("done")}
    assert not unfinished, f"these did not finish: {sorted(unfinished)}"
    return f"seed {seed}: {len(verdicts)} checks of {len({verdict['promise'] for verdict in verdicts})} promises hold"
