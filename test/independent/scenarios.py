"""The faults. Each one says in the record what the promises lead a client to expect meanwhile."""

import contextlib
import itertools
import json
import random
import resource
import shutil
import signal
import socket
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from client import Write
from cluster import wait_until
from contract import Contract
from features import followers_resume, followers_through_cuts, interrupted_load, token_rights
from flood import TABLE as FLOODED
from flood import flood, flood_history
from proxy import HARMS, SlowLinks, StoreProxy
from timing import blames_the_upload
from uploaders import by_rank, counts, failing_uploader, find_uploader, growth, oldest_first, sparing_all_but
from workload import PROBED_TABLES

DROP, RESET, REJECT = "drop", "reject with tcp reset", "reject"
LOSSY = "numgen random mod 100 < 15 drop"
SMALL_PACKETS_ONLY = "meta length > 400 drop"  # Lets heartbeats through, and little else.
CLOUD = ("--store-latency", "25ms", "--catalog-latency", "5ms", "--peer-latency", "1ms")
PACK_STORES = ("--pack-stores", "3")
STORELESS_REFUSES_WITHIN = 5
SLOW_LOSES_ROLES_WITHIN = 5


class Stage:
    """What a fault is given to work with."""

    def __init__(self, workload):
        self.workload, self.client, self.cluster, self.record = workload, workload.client, workload.cluster, workload.record

    def others(self, *names):
        return [node for node in self.cluster.names() if node not in names]

    def holder(self):
        """The node that made the hot table's latest version."""
        after = max(0, self.workload.newest["hot"] - 1)
        for node in self.cluster.names():
            if versions := self.client.history(node, "hot", after=after).get("versions"):
                return versions[-1]["node"]
        raise RuntimeError("no node would show the history")

    def non_holder(self):
        return random.choice(self.others(self.holder()))

    def hold(self, seconds, writing=(), refusing=(), halves=(), link=()):
        """Leaves things as they are for that long, and then until those that should write do, or are clearly late."""
        start = self.record.now()
        time.sleep(seconds)
        since = self.record.now() - 1
        wait_until(lambda: all(self.workload.probed_at[n, t] > since for n in writing for t in PROBED_TABLES), 30)
        self.expect(start, writing, refusing, halves, link)

    def expect(self, start, writing, refusing=(), halves=(), link=()):
        """Since start, these write and those refuse; at most one of the halves writes, and at least one end of the link."""
        self.record.add("expectation", start=start, writing=writing, refusing=refusing, halves=halves, link=link)

    def evictions(self):
        return sum(self.client.metric(node, "turntable_evictions_total") for node in self.cluster.names())

    def recover(self, seconds=2):
        self.hold(seconds, writing=self.cluster.names())
        for node in self.cluster.names():
            self.client.members(node)

    def crash(self, *names, seconds=3, how=signal.SIGKILL, writing=None):
        self.cluster.kill(*names, how=how)
        self.hold(seconds, writing=self.others(*names) if writing is None else writing)
        self.cluster.start(*names)
        self.recover()

    def pause(self, *names, seconds=20, writing=None):
        self.cluster.send(signal.SIGSTOP, *names)
        self.hold(seconds, writing=self.others(*names) if writing is None else writing)
        self.cluster.send(signal.SIGCONT, *names)
        self.recover()

    def cut(self, these, those, verdict, one_way=False, seconds=17, **expected):
        self.cluster.cut(these, those, verdict, one_way)
        self.hold(seconds, **expected)
        self.cluster.heal()
        self.recover()

    def isolate(self, minority, verdict, **options):
        majority = self.others(*minority)
        self.cut(minority, majority, verdict, writing=majority, refusing=minority, **options)


@contextlib.contextmanager
def evicting_no_one(s):
    before = s.evictions()
    yield
    evicted = s.evictions() - before
    s.record.require(evicted == 0, "no-evictions", f"no node is evicted unless a node or a link fails: {evicted:.0f} were")


def calm(s):
    contract = Contract(s.client)
    contract.check_new()
    s.recover(100 if s.workload.keys_last else 10)  # A quiet table has a checkpoint about every two epochs.
    contract.check_archived(s.workload.keys_last)
    for node in s.cluster.names():
        evictions = s.client.metric(node, "turntable_evictions_total")
        refusals = s.client.metric(node, "turntable_swap_refusals_total", "head_moved")
        s.record.require(evictions == refusals == 0, "no-evictions", f"{node}: {evictions} evictions, {refusals} moved heads")


def overload(s):
    s.record.fault("flood")
    with evicting_no_one(s):
        s.workload.flood(6)
        s.recover()


def valid_flood(s, padding=0):
    """The store stalls for a second in the middle, so that every client has a write in progress however fast the machine is."""
    def stall():
        s.hold(5, writing=s.cluster.names())
        s.pause("store", seconds=1, writing=[])

    with evicting_no_one(s):
        statuses = flood(s.client, 1500, 12, stall, padding=padding)
        s.recover()
    s.record.require(statuses[429], "answers", f"a flood meets 429: {dict(statuses)}")


def filling_flood(s):
    """These bodies come to 94 MiB a node, and docs/reference/limits.md gives those in progress 64."""
    valid_flood(s, padding=64 << 10)


def rush(s):
    """Nodes of one core meet thousands of clients at once, each of which opens a new connection for every attempt."""
    for node in s.cluster.names():
        s.cluster.parts[node]["env"].append("GOMAXPROCS=1")
    s.crash(*s.cluster.names(), seconds=0, how=signal.SIGTERM)
    s.recover(5)
    with evicting_no_one(s):
        flood(s.client, 4000, 15, lambda: s.hold(15), reconnect=True)
        s.recover()


def idle_connections(s):
    """Strangers open more connections than a node may have files, and keep them. Then the store restarts, so nodes must dial it."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for node in s.cluster.names():
        s.cluster.parts[node]["argv"][:0] = ["/bin/sh", "-c", 'ulimit -n 1024 && exec "$@"', "sh"]
    s.crash(*s.cluster.names(), seconds=0, how=signal.SIGTERM)
    with evicting_no_one(s), contextlib.ExitStack() as kept:
        s.record.fault("idle connections")
        for node in s.cluster.names():
            address = urllib.parse.urlsplit(s.cluster.parts[node]["url"])
            for _ in range(1100):
                connection = kept.enter_context(socket.create_connection((address.hostname, address.port)))
                connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
        s.hold(17, writing=s.cluster.names())
        s.crash("store", seconds=0, writing=[])


def flood_and_kill(s):
    def kill():
        time.sleep(3)
        s.crash(flood_history(s.client, "node-1")[-1]["node"])

    flood(s.client, 500, 12, kill)


def kills(s):
    s.crash(s.holder())
    s.crash(s.non_holder())
    s.crash(s.holder(), how=signal.SIGTERM)
    s.crash(s.non_holder(), how=signal.SIGTERM)
    for _ in range(4):  # Restarts that are faster than detection.
        s.crash(s.holder(), seconds=0, writing=[])


def holder_after_holder(s):
    dead = []
    for _ in range(2):
        dead.append(s.holder())
        s.cluster.kill(dead[-1])
        s.hold(1.5, writing=s.others(*dead))
    s.cluster.start(*dead)
    s.recover()


def many_die(s):
    nodes = s.cluster.names()
    for thirds in (1, 2):
        s.crash(*random.sample(nodes, (len(nodes) * thirds + 1) // 3))
    s.crash(*nodes, seconds=0)
    s.crash(*nodes, seconds=0, how=signal.SIGTERM)


def pauses(s):
    s.pause(s.holder())
    s.pause(s.non_holder())
    s.pause(*s.cluster.names(), seconds=12)


def flapping(s):
    for seconds in (1, 2, 2.5, 3, 3.5, 4, 5, 6):
        s.pause(s.holder(), seconds=seconds, writing=[])


def newcomers(s):
    s.cluster.add_node("newcomer", shown_as="newcomer")
    s.recover()
    twinned = s.holder()
    s.cluster.add_node("twin", shown_as=twinned)
    s.hold(17, writing=s.others("twin", twinned))
    s.cluster.kill("twin")
    s.cluster.parts["twin"]["role"] = "retired"
    s.recover()


def each_of_two(s):
    for node in s.cluster.names():
        s.crash(node)
    for node in s.cluster.names():
        s.pause(node)


def isolations(s):
    s.isolate([s.holder()], DROP)
    s.isolate([s.holder()], RESET)
    s.isolate([s.non_holder()], DROP)
    s.isolate([s.holder()], DROP, one_way=True)


def single_links(s):
    for verdict, one_way in ((DROP, False), (RESET, False), (DROP, True), (REJECT, True)):
        holder = s.holder()
        peer = random.choice(s.others(holder))
        s.cut([peer], [holder], verdict, one_way, writing=s.others(holder, peer), link=[holder, peer])


def creeping_isolation(s):
    """One node loses its links one after another, rather than all at once. The others still reach each other."""
    for victim in s.cluster.names():
        for peer in s.others(victim):
            time.sleep(4)
            s.cluster.cut([victim], [peer])
        s.hold(17, writing=s.others(victim), refusing=[victim])
        s.cluster.heal()
        s.recover()


def moving_split(s):
    """The minority of one split is in the majority of the next, with no pause between them."""
    for first, second in (s.cluster.names()[:2], s.cluster.names()[-2:]):
        s.cluster.cut([first], s.others(first))
        s.hold(6, writing=s.others(first))
        s.cluster.heal()
        s.isolate([second], DROP)


def roaming_cut(s):
    """A minority of two moves round the nodes with no pause, slowly and then faster than nodes can rejoin."""
    nodes = random.sample(s.cluster.names(), len(s.cluster.names()))
    for step, seconds in enumerate((17, 17, 17, 17, 17, 6, 3, 2, 4, 17, 1, 3, 5, 17)):
        minority = [nodes[(step + i) % len(nodes)] for i in range(2)]
        majority = s.others(*minority)
        if step:
            s.cluster.heal()
        s.cluster.cut(minority, majority)
        s.hold(seconds, **({"writing": majority, "refusing": minority} if seconds > 15 else {}))
    s.cluster.heal()
    s.recover()


def deaf_holder(s):
    holder = s.holder()
    s.cut(s.others(holder), [holder], DROP, one_way=True, writing=s.others(holder), refusing=[holder])


def minorities(s):
    for verdict in (DROP, RESET):
        holder = s.holder()
        s.isolate([holder, *random.sample(s.others(holder), (len(s.cluster.names()) - 1) // 2 - 1)], verdict)


def even_splits(s):
    for verdict in (DROP, RESET):
        half = random.sample(s.cluster.names(), len(s.cluster.names()) // 2)
        s.cut(half, s.others(*half), verdict, halves=[half, s.others(*half)])


def shattered(s):
    """Every node is cut off from every other, so all are in a minority."""
    nodes = s.cluster.names()
    s.cut(nodes, nodes, DROP, refusing=nodes)


def bad_network(s):
    nodes, everything = s.cluster.names(), list(s.cluster.parts)
    s.cut(nodes, everything, LOSSY, seconds=12)
    for _ in range(15):
        s.cluster.cut([random.choice(nodes)], everything, RESET)
        time.sleep(0.2)
        s.cluster.heal()
        time.sleep(0.5)
    s.recover()


def holder_loses_catalog(s):
    catalog = s.cluster.names("catalog")
    for verdict in (DROP, RESET):
        holder = s.holder()
        s.cut([holder], catalog, verdict, writing=s.others(holder))
    holder = s.holder()  # Its swaps arrive, and their answers do not.
    s.cut(catalog, [holder], DROP, one_way=True, writing=s.others(holder))
    holder = s.holder()
    s.cut([holder], catalog[:1], DROP, writing=s.others(holder) if len(catalog) == 1 else s.cluster.names())


def holder_loses_slow_catalog(s):
    """The holder still answers its peers, and they have only slow answers of the catalog to judge it by."""
    catalog = s.cluster.names("catalog")
    with evicting_no_one(s):
        s.recover(10)
    for verdict, one_way in ((DROP, False), (RESET, False), (DROP, True)):
        holder = s.holder()
        s.cut(catalog, [holder], verdict, one_way, seconds=20, writing=s.others(holder))


def holder_loses_stuttering_catalog(s):
    """The whole catalog is paused for one second in every four."""
    catalog, over = s.cluster.names("catalog"), threading.Event()

    def stutter_catalog():
        while not over.wait(3):
            s.cluster.send(signal.SIGSTOP, *catalog)
            time.sleep(1)
            s.cluster.send(signal.SIGCONT, *catalog)

    with ThreadPoolExecutor(1) as aside:
        aside.submit(stutter_catalog)
        try:
            holder_loses_slow_catalog(s)
        finally:
            over.set()


def many_cannot_commit(s):
    """The holder and the oldest members, which would succeed it, answer their peers while their swaps hang."""
    catalog = s.cluster.names("catalog")
    for verdict, seconds in ((SMALL_PACKETS_ONLY, 40), (DROP, 20)):
        hung = list(dict.fromkeys([s.holder(), *oldest_first(s)]))[:len(s.cluster.names()) // 2]
        s.cut(hung, catalog, verdict, one_way=True, seconds=seconds, writing=s.others(*hung))


def holder_loses_store(s):
    for verdict in (DROP, RESET):
        holder = s.holder()
        s.cut([holder], ["store"], verdict, writing=s.others(holder))
    holder = s.holder()
    s.cut([holder], [name for name in s.cluster.parts if name != holder], DROP, writing=s.others(holder), refusing=[holder])


def checkpoints(s, node):
    return sum(v["kind"] == "checkpoint" for v in flood_history(s.client, node))


def write_without_store(s, node, unknown=None):
    """Sends a new write, which must be answered in time, and returns its status. If `unknown` is given, one that had gone to an uploader may get 504, and is added to it."""
    body = f"storeless-{node}-{s.record.now() * 1000:.0f}"
    answer = s.client.write(node, Write("hot", body, 2, body))
    if in_lane := unknown is not None and answer["status"] == 504 and "had gone to an uploader" in answer["problem"]["detail"]:
        unknown.append(Write("hot", body, 2, body))
    in_time = (answer["status"] in (200, 503) or in_lane) and answer["end"] - answer["start"] <= STORELESS_REFUSES_WITHIN
    s.record.require(in_time, "answers", f"{node} takes or refuses a write in time without the store: {answer}")
    return answer["status"]


def all_lose_store(s):
    """With no node left that could upload, the very next write fails, whichever node takes it. If its outcome is unknown, its repeat lands once."""
    nodes = s.cluster.names()
    for verdict in (RESET, DROP):
        for victim in (find_uploader(s), origin(s)):
            s.cluster.cut(nodes, ["store"], verdict)
            status = write_without_store(s, victim, unknown := [])
            s.record.require(status == 503 or bool(unknown), "answers", f"{victim} refuses writes without the store: {status}")
            s.cluster.heal()
            s.recover()
            for write in unknown:
                status = s.client.write(victim, write)["status"]
                s.record.require(status == 200, "answers", f"the repeat of {write.body} lands: {status}")


def refuses_without_store(s, victim, verdict):
    """Cuts a node off from the store, and returns when that was. Its peers may upload for it until it notices."""
    s.cluster.cut([victim], ["store"], verdict)
    start = s.record.now()
    write_without_store(s, victim)
    time.sleep(max(0, start + STORELESS_REFUSES_WITHIN - s.record.now()))
    for _ in range(3):
        sent, status = s.record.now(), write_without_store(s, victim)
        s.record.require(status == 503, "answers", f"{victim} refuses writes {sent - start:.1f} s without the store: {status}")
        time.sleep(1)
    return start


def checkpoints_without(s, role):
    """The flooded table's holder or owner loses the store, and the others write and make checkpoints."""
    def under_flood():
        time.sleep(3)
        tables = json.loads(s.client.send("node-1", "GET", "/v1/status").content)["tables"]
        owner = next(table["owner"] for table in tables if table["name"] == FLOODED)
        victim = owner if role == "owner" else flood_history(s.client, "node-1")[-1]["node"]
        witness = s.others(victim)[0]
        with ThreadPoolExecutor(1) as aside:
            refusals = aside.submit(refuses_without_store, s, victim, DROP)
            s.hold(5, writing=s.others(victim))
            before = checkpoints(s, witness)
            s.hold(85, writing=s.others(victim))
            s.record.require(checkpoints(s, witness) > before, "recovery", f"checkpoints go on within 90 s of the {role} losing the store")
            refusals.result()
        s.cluster.heal()
        s.recover()

    flood(s.client, 10, 100, under_flood)


def holder_without_store(s):
    checkpoints_without(s, "holder")


def owner_without_store(s):
    checkpoints_without(s, "owner")


def black_holes(s):
    for role in ("catalog", "store"):
        holder = s.holder()
        s.cut([holder], s.cluster.names(role), SMALL_PACKETS_ONLY, writing=s.others(holder))
    for node in (s.holder, s.non_holder):
        harmed = node()
        s.cut([harmed], s.others(harmed), SMALL_PACKETS_ONLY, writing=s.others(harmed))


def stutter(s):
    """The holder runs just often enough to be heard from."""
    holder, start = s.holder(), s.record.now()
    for _ in range(20):
        s.cluster.send(signal.SIGSTOP, holder)
        time.sleep(1)
        s.cluster.send(signal.SIGCONT, holder)
        time.sleep(0.01)
    s.expect(start, writing=s.others(holder))
    s.recover()


def last_words(s):
    """A node dies with swaps or forwards in its sockets, which the kernel delivers after the others moved on."""
    for seconds in (0.2, 1, 3):
        for choose, role in ((s.holder, "catalog"), (s.non_holder, "node")):
            node = choose()
            s.cluster.cut([node], [name for name in s.cluster.names(role) if name != node], one_way=True)
            time.sleep(0.3)
            s.cluster.kill(node)
            s.hold(seconds)
            s.cluster.heal()
            s.hold(2, writing=s.others(node))
            s.cluster.start(node)
            s.recover()


def restarts_behind_a_cut(s):
    """New incarnations that reach the catalog but not the majority must neither write nor unseat it."""
    minority = random.sample(s.cluster.names(), (len(s.cluster.names()) - 1) // 2)
    majority = s.others(*minority)
    s.cluster.cut(minority, majority)
    s.hold(6, writing=majority, refusing=minority)
    s.cluster.kill(*minority)
    s.cluster.start(*minority)
    s.hold(20, writing=majority, refusing=minority)
    s.cluster.heal()
    s.recover()
    s.cluster.cut(minority, majority)
    s.hold(6, writing=majority, refusing=minority)
    s.cluster.kill(*s.cluster.names())  # Now nobody remembers which side was the larger.
    s.cluster.start(*minority)
    time.sleep(1)
    s.cluster.start(*majority)
    s.hold(20, halves=[minority, majority])
    s.cluster.heal()
    s.recover()


def cut_and_crash(s):
    """The majority is cut off from a minority just as one of its own dies, which leaves an even split."""
    holder = s.holder()
    half = random.sample(s.others(holder), (len(s.cluster.names()) - 1) // 2)
    s.cluster.kill(holder)
    s.cluster.cut(half, s.others(*half))
    s.hold(17, halves=[half, s.others(holder, *half)])
    s.cluster.heal()
    s.hold(2, writing=s.others(holder))
    s.cluster.start(holder)
    s.recover()


def long_outages(s):
    """Long enough for any back-off, in the nodes or in TCP, to grow past 15 s."""
    s.crash("store", *s.cluster.names("catalog"), seconds=70, writing=[])
    holder = s.holder()
    s.cut([holder], [name for name in s.cluster.parts if name != holder], DROP, seconds=70, writing=s.others(holder), refusing=[holder])
    s.cut(s.cluster.names(), ["store", *s.cluster.names("catalog")], DROP, seconds=60)


def any_order(s):
    nodes, catalog = s.cluster.names(), s.cluster.names("catalog")
    for order in ((nodes, ["store"], catalog), (nodes, catalog, ["store"])):
        s.cluster.kill(*s.cluster.parts)
        for names in order:
            time.sleep(12 if names is not nodes else 0)
            s.cluster.start(*names)
        s.recover()


def unreliable_store(s):
    proxy = StoreProxy(s.cluster.parts["store"]["url"])
    for node in s.cluster.names():
        argv = s.cluster.parts[node]["argv"]
        argv[argv.index("--store") + 1] = proxy.url
        s.crash(node, seconds=0, how=signal.SIGTERM)
    for harm in HARMS:
        s.record.fault(f"the store's proxy: {harm}")
        proxy.harm = harm
        s.hold(12)
    proxy.harm = None
    s.recover(10)


def chaos(s):
    """Overlapping faults, always the same ones. Only safety is expected of the cluster until they end."""
    dice, nodes, parts = random.Random(1), s.cluster.names(), list(s.cluster.parts)
    for _ in range(30):
        killed, paused, cut = (dice.choice(dice.choice([nodes, nodes, parts])) for _ in range(3))
        steps = [
            (lambda: s.cluster.kill(killed), lambda: s.cluster.start(killed)),
            (lambda: s.cluster.send(signal.SIGSTOP, paused), lambda: s.cluster.send(signal.SIGCONT, paused)),
            (lambda: s.cluster.cut([cut], dice.sample(parts, 3), dice.choice([DROP, RESET]), dice.random() < 0.5), s.cluster.heal),
        ]
        steps = dice.sample(steps, dice.randint(2, 3))
        for action in [harm for harm, _ in steps] + [mend for _, mend in dice.sample(steps, len(steps))]:
            action()
            time.sleep(dice.choice([0, 0.05, 0.3, 1, 2]))
        time.sleep(1)
    s.recover()


def catalog_members(s):
    """Takes each member in turn, and so the leader at least once."""
    for member in s.cluster.names("catalog"):
        s.crash(member)
    for member in s.cluster.names("catalog"):
        s.pause(member, seconds=17)


def catalog_disks(s):
    emptied, aged = s.cluster.names("catalog")[:2]
    disk, copy = s.cluster.parts[aged]["dir"], s.cluster.directory / "old-disk"
    s.cluster.kill(aged)
    shutil.copytree(disk, copy)
    s.cluster.start(aged)
    s.recover(8)
    s.cluster.kill(emptied)
    shutil.rmtree(s.cluster.parts[emptied]["dir"])
    s.cluster.start(emptied)
    s.recover(15)
    s.cluster.kill(aged)
    shutil.rmtree(disk)
    copy.rename(disk)
    s.cluster.start(aged)
    s.recover(15)
    s.crash(s.cluster.names("catalog")[2])  # Now the two that came back must carry the catalog.


def old_catalog(s):
    """The only member comes back with an old disk. Whatever is acknowledged then is lost with the right one back."""
    disk, nodes = s.cluster.parts["catalog-1"]["dir"], s.cluster.names()
    old, right = s.cluster.directory / "old-disk", s.cluster.directory / "right-disk"
    for nodes_too in (False, True):
        s.cluster.kill("catalog-1")
        shutil.copytree(disk, old)
        s.cluster.start("catalog-1")
        s.recover(8)
        stopped = ["catalog-1", *(nodes if nodes_too else ())]
        s.cluster.kill(*stopped)
        shutil.move(disk, right)
        old.rename(disk)
        s.cluster.start(*stopped)
        s.hold(12)
        s.cluster.kill("catalog-1", *nodes)
        shutil.rmtree(disk)
        right.rename(disk)
        s.cluster.start("catalog-1", *nodes)
        s.recover()


def lost_store(s):
    """The store comes back with an empty disk, and later with the right one, as after a forgotten mount."""
    disk, right = s.cluster.parts["store"]["dir"], s.cluster.directory / "right-disk"
    s.cluster.kill("store")
    shutil.move(disk, right)
    s.cluster.start("store")
    s.hold(8)
    s.cluster.kill("store")
    shutil.rmtree(disk)
    right.rename(disk)
    s.cluster.start("store")
    s.recover(8)


def lost_store_and_restart(s):
    """As above, but the nodes restart too, so that none remembers the right store."""
    disk, right, nodes = s.cluster.parts["store"]["dir"], s.cluster.directory / "right-disk", s.cluster.names()
    s.cluster.kill("store", *nodes)
    shutil.move(disk, right)
    s.cluster.start("store", *nodes)
    s.hold(12)
    s.cluster.kill("store", *nodes)
    shutil.rmtree(disk)
    right.rename(disk)
    s.cluster.start("store", *nodes)
    s.recover(8)


def moved_catalog(s):
    """A backup that is taken with the nodes stopped loses nothing."""
    backup = s.cluster.directory / "catalog.backup"
    s.cluster.kill(*s.cluster.names(), how=signal.SIGTERM)
    s.cluster.command("backup", backup)
    s.cluster.down()
    shutil.rmtree(s.cluster.parts["catalog-1"]["dir"])
    s.cluster.command("restore", backup)
    s.cluster.up()
    s.recover(25)


def revoked_token(s):
    created = json.loads(s.cluster.command("token", "create", "revoked", "--json"))
    headers = {"Authorization": f"Bearer {created['token']}"}

    def statuses():
        return [s.client.send(node, "GET", "/v1/cluster", headers=headers).status for node in s.cluster.names()]

    s.record.require(set(statuses()) == {200}, "api", "a new token works on every node at once")
    s.cluster.cut(["node-2"], s.cluster.names("catalog"))
    s.client.send("node-1", "DELETE", "/v1/tokens/revoked")
    s.hold(5)
    after = statuses()
    s.record.require(set(after) <= {401, 503}, "api", f"a revoked token stops within 5 s, even on a cut-off node: {after}")
    s.cluster.heal()
    s.recover()


def catalog_outages(s):
    catalog = s.cluster.names("catalog")
    with evicting_no_one(s):
        s.crash(*catalog, seconds=8, writing=[])
        s.pause(*catalog, seconds=30, writing=[])
    s.crash(*catalog, s.holder(), seconds=1, writing=[])


def store_outages(s):
    with evicting_no_one(s):
        s.crash("store", seconds=0, writing=[])
        s.crash("store", seconds=8, writing=[])
        s.pause("store", writing=[])
        s.crash("store", *s.cluster.names("catalog"), seconds=2, writing=[])


def blackouts(s):
    for stop in (s.cluster.kill_everything, s.cluster.down, s.cluster.kill_everything):
        stop()
        s.cluster.up()
        s.recover(6)


def busier(s):
    """So that the uploader nearly always has others' files in hand when it is hit."""
    s.workload.add_writers(6)


def column_case(s):
    Contract(s.client).column_case()


def origin(s):
    return random.choice(s.others(find_uploader(s)))


def uploader_kills(s):
    for how in (signal.SIGKILL, signal.SIGTERM) * 2:
        with failing_uploader(s) as uploader:
            s.crash(uploader, how=how)
        with failing_uploader(s) as uploader:
            s.crash(uploader, how=how, seconds=0, writing=[])
    for how, seconds in ((signal.SIGKILL, 3), (signal.SIGTERM, 3), (signal.SIGKILL, 0)):
        s.crash(origin(s), how=how, seconds=seconds)
    s.crash(find_uploader(s), "store", seconds=0, writing=[])


def uploader_pauses(s):
    """With short epochs, a pack is too old to commit after 1.5 s and deleted soon after: before and after an eviction."""
    for seconds in (0.3, 1, 2, 2.5, 4, 17):
        with failing_uploader(s) as uploader:
            s.pause(uploader, seconds=seconds, writing=None if seconds > 15 else [])
    for seconds in (1, 2, 2.5, 8):
        s.pause(origin(s), seconds=seconds, writing=[])
    s.pause(origin(s), find_uploader(s), seconds=2.5, writing=[])
    deleted = sum(s.client.metric(node, "turntable_deleted_objects_total") for node in s.cluster.names())
    s.record.require(deleted, "checker", "garbage collection ran meanwhile")


def uploader_cuts(s):
    for verdict, one_way in ((DROP, False), (RESET, False), (DROP, True)):
        with failing_uploader(s) as uploader:
            s.isolate([uploader], verdict, one_way=one_way)
    with failing_uploader(s) as uploader:
        s.cut(s.others(uploader), [uploader], DROP, one_way=True, writing=s.others(uploader), refusing=[uploader])
    s.isolate([origin(s)], DROP)
    uploader = find_uploader(s)
    ends = [uploader, random.choice(s.others(uploader))]
    with sparing_all_but(s, *ends):
        s.cut(ends[:1], ends[1:], DROP, one_way=True, writing=s.others(*ends), link=ends)


def uploader_loses_store_or_catalog(s):
    for verdict in (RESET, DROP):
        with failing_uploader(s) as uploader:
            s.cluster.cut([uploader], ["store"], verdict)
            tries = (Write("hot", f"storeless-{uploader}-{len(verdict)}-{n}", 2) for n in itertools.count())
            told = wait_until(lambda: blames_the_upload(s.client.write(uploader, next(tries))), STORELESS_REFUSES_WITHIN)
            s.record.require(told, "checker", "a failed upload can be told by its answer")
            s.hold(6, writing=s.others(uploader))
            s.cluster.heal()
            s.recover()
    with failing_uploader(s) as uploader:  # Its packs arrive, and it is not told so.
        s.cut(["store"], [uploader], DROP, one_way=True, seconds=6, writing=s.others(uploader))
    for seconds in (2.5, 17):  # It carries on with an epoch that has passed.
        with failing_uploader(s) as uploader:
            s.cut([uploader], s.cluster.names("catalog"), DROP, seconds=seconds, writing=s.others(uploader))
    for part in ("store", "catalog-1"):
        node = origin(s)
        s.cut([node], [part], DROP, seconds=8, writing=s.others(node))


def one_loses_store(s):
    for verdict, find in ((RESET, origin), (DROP, origin), (RESET, find_uploader), (DROP, find_uploader)):
        victim = find(s)
        start = refuses_without_store(s, victim, verdict)
        s.expect(start, writing=s.others(victim))
        s.cluster.heal()
        s.recover()


def each_role_loses_store(s):
    """Writes that are under way when the store goes must be answered in time too, and /readyz must fail."""
    def owner(s):
        tables = json.loads(s.client.send("node-1", "GET", "/v1/status").content)["tables"]
        return next(table["owner"] for table in tables if table["name"] == "hot")

    for find in (Stage.holder, owner, find_uploader, origin):
        for verdict in (DROP, RESET):
            victim = find(s)
            s.cut([victim], ["store"], verdict, seconds=11, writing=s.others(victim), refusing=[victim])
    s.cut(s.cluster.names(), ["store"], DROP, seconds=11, refusing=s.cluster.names())


def delegated_writes_outlive_all_copies(s):
    """What a node acknowledges without the store is in the store, and not just in some node's memory."""
    for find in (origin, find_uploader):
        node, nodes = find(s), s.cluster.names()
        s.cluster.cut([node], ["store"])
        start = s.record.now()
        went_on = wait_until(lambda: all(s.workload.probed_at[node, table] > start for table in PROBED_TABLES), 5)
        s.record.require(went_on, "origins", f"{node} goes on through a peer when it has just lost the store")
        s.cluster.kill(*nodes)
        s.cluster.heal()
        s.cluster.start(*nodes)
        s.recover()


def next_write_is_refused_or_stored(s):
    """If a node that alone has lost the store takes its very next write, that survives the death of all nodes at once."""
    for verdict, find in itertools.product((RESET, DROP), (origin, find_uploader, Stage.holder)):
        node, nodes = find(s), s.cluster.names()
        s.cluster.cut([node], ["store"], verdict)
        write_without_store(s, node)
        s.cluster.kill(*nodes)
        s.cluster.heal()
        s.cluster.start(*nodes)
        s.recover()


def late_packets(s):
    """Files on their way to the uploader, its packs and its answers arrive epochs late, or after their sender died."""
    for dies in (False, True):
        for leg in range(3):
            uploader = find_uploader(s)
            other = random.choice(s.others(uploader))
            sender, receivers = ((other, [uploader]), (uploader, ["store"]), (uploader, s.others(uploader)))[leg]
            with sparing_all_but(s, uploader, sender):
                s.cluster.cut([sender], receivers, one_way=True)
                time.sleep(0.3)
                if dies:
                    s.cluster.kill(sender)
                s.hold(1.8)
                s.cluster.heal()
                s.hold(2, writing=s.others(uploader, sender))
                if dies:
                    s.cluster.start(sender)
                s.recover()


def uploader_and_bad_store(s):
    proxy = StoreProxy(s.cluster.parts["store"]["url"])
    for node in s.cluster.names():
        argv = s.cluster.parts[node]["argv"]
        argv[argv.index("--store") + 1] = proxy.url
    s.crash(*s.cluster.names(), seconds=0, how=signal.SIGTERM)
    for harm in HARMS:
        before = {node: counts(s, node) for node in s.others(find_uploader(s))}
        s.record.fault(f"the store's proxy: {harm}")
        proxy.harm = harm
        s.hold(7)
        proxy.harm = None
        delegated = sum(grown[0] for grown in growth(s, before).values())
        s.record.require(delegated >= 20, "uploader", f"uploads are delegated while the store gives '{harm}': {delegated:.0f}")
    s.recover(10)


def uploader_and_lost_store(s):
    for outage in (lost_store, lambda s: s.crash("store", writing=[]), lambda s: s.pause("store", seconds=6, writing=[]), lost_store):
        find_uploader(s)
        outage(s)
    find_uploader(s)


def uploader_and_next(s):
    """A late write goes to the next in rank, so here that one fails too."""
    def first_two():
        find_uploader(s)
        return by_rank(s)[:2]

    for rank, how in ((1, signal.SIGKILL), (0, signal.SIGTERM)):
        victim = first_two()[rank]
        with sparing_all_but(s, victim):
            s.crash(victim, how=how)
    for harm in (s.crash, s.pause, lambda *nodes: s.cut(nodes, ["store"], DROP, seconds=6, writing=s.others(*nodes))):
        both = first_two()
        with sparing_all_but(s, *both):
            harm(*both)
    both = first_two()
    s.isolate([both[0], *random.sample(s.others(*both), 4)], DROP)
    find_uploader(s)


def several_uploaders(s):
    """Bodies of 30 KB bring more bytes than one uploader takes. Faults strike one of those that share them."""
    def strike(harm):
        def split():
            before = {node: s.client.metric(node, "turntable_packs_total") for node in s.cluster.names()}
            time.sleep(1)
            uploaders[:] = [node for node, packs in before.items() if s.client.metric(node, "turntable_packs_total") > packs + 30]
            return len(uploaders) > 1

        uploaders = []
        s.record.require(wait_until(split, 15), "checker", f"the uploaders have split: {uploaders}")
        harm(random.choice(uploaders))

    def harms():
        strike(s.crash)
        strike(lambda node: s.pause(node, seconds=4))
        strike(lambda node: s.cut([node], ["store"], DROP, seconds=7, writing=s.others(node), refusing=[node]))
        strike(lambda node: s.isolate([node], DROP, seconds=7))

    flood(s.client, 16, 50, harms, noise=22_000)


def turns_are_dealt(s):
    """Each of the four groups has a holder of its own. Until then a first write to a group may rightly move the uploads."""
    held = [s.client.metric(node, "turntable_held_turns") for node in s.cluster.names()]
    return held.count(1) == 4


def slow_roles(s):
    """What is sent to one node arrives late, and so does what it sends to the catalog."""
    links, catalog = SlowLinks(), s.cluster.parts["catalog-1"]["url"].removeprefix("https://")
    for number, node in enumerate(s.cluster.names(), 1):
        argv, host = s.cluster.parts[node]["argv"], f"127.9.9.{number}"
        peer = argv[argv.index("--peer-listen") + 1]
        links.add(node, f"{host}:{peer.split(':')[1]}", peer)
        links.add(node, f"{host}:2379", catalog)
        argv[argv.index("--advertise") + 1] = host
        argv[argv.index("--catalog") + 1] = f"https://{host}:2379"
    s.crash(*s.cluster.names(), seconds=0, how=signal.SIGTERM)
    for find, late in ((find_uploader, 0.04), (Stage.holder, 0.06), (Stage.holder, 0.2)):
        s.record.require(wait_until(lambda: turns_are_dealt(s), 30), "slow-node", "four nodes hold one turn each")
        with evicting_no_one(s):
            victim = find(s)
            s.record.fault(f"{victim} is {late} s late")
            links.late[victim] = late
            s.hold(SLOW_LOSES_ROLES_WITHIN, writing=s.cluster.names())
            before = {node: counts(s, node) for node in s.others(victim)}
            holders = set()
            for _ in range(10):
                time.sleep(0.5)
                holders.add(s.holder())
            s.record.require(victim not in holders and len(holders) == 1, "slow-node", f"one node holds the turn, and not {victim}: {holders}")
            grown = growth(s, before)
            took_over = any(delegated < uploaded / 10 for delegated, uploaded, _ in grown.values())
            s.record.require(took_over, "slow-node", f"another node than {victim} uploads (delegated, uploaded, slow): {grown}")
            links.late.clear()
            s.recover()
            # Or else it would take its roles back while the next victim is watched.
            mended = wait_until(lambda: s.client.metric(victim, "turntable_slow") == 0, 15)
            s.record.require(mended, "slow-node", f"{victim} stops counting as slow")
    links.late[s.non_holder()] = 0.2  # A slow node is one of those that must carry on.
    holder_after_holder(s)


def one_pack_store_fails(s):
    nodes = s.cluster.names()
    for harm in (s.crash, s.pause, lambda store: s.cut(nodes, [store], DROP, writing=nodes)):
        with evicting_no_one(s), sparing_all_but(s):
            harm(random.choice(s.cluster.names("pack-store")))


def pack_stores_emptied(s):
    """All nodes die with each store's disk, so the newest rows are only in the other two."""
    def whole():
        return all(s.client.metric(node, "turntable_pack_stores_degraded") == 0 for node in s.cluster.names())

    for store in s.cluster.names("pack-store"):
        s.record.require(wait_until(whole, 60), "pack-stores", "no store may lack packs some epochs after its return")
        s.cluster.kill(store, *s.cluster.names())
        shutil.rmtree(s.cluster.parts[store]["dir"])
        s.cluster.start(store, *s.cluster.names())
        s.recover(4)


def two_pack_stores_away(s):
    """They come back one at a time, since one is enough."""
    nodes = s.cluster.names()
    for harm, mend in (
        (s.cluster.kill, s.cluster.start),
        (lambda *stores: s.cluster.send(signal.SIGSTOP, *stores), lambda store: s.cluster.send(signal.SIGCONT, store)),
    ):
        away = random.sample(s.cluster.names("pack-store"), 2)
        with evicting_no_one(s):
            harm(*away)
            s.hold(11, refusing=nodes)
            for store in away:
                mend(store)
                s.recover()
    s.cut(nodes, away, DROP, seconds=11, refusing=nodes)
    holder = s.holder()
    s.cut([holder], away, DROP, seconds=11, writing=s.others(holder), refusing=[holder])


def without_a_pack_store(*faults):
    def play(s):
        store = random.choice(s.cluster.names("pack-store"))
        s.cluster.kill(store)
        for fault in faults:
            fault(s)
        s.cluster.start(store)
        s.recover()

    return play


@dataclass(frozen=True)
class Scenario:
    nodes: int
    faults: tuple
    turns: str = "shared"
    catalog_members: int = 1
    cloud: bool = False
    short_epochs: bool = False
    extra_flags: tuple = ()

    def flags(self):
        sizes = ["--nodes", str(self.nodes), "--catalog-members", str(self.catalog_members)]
        return [*sizes, "--turns", self.turns, *(CLOUD if self.cloud else ()), *self.extra_flags]

    def environment(self):
        return {"TURNTABLE_EPOCH_LENGTH": "500ms"} if self.short_epochs else {}


SCENARIOS = {
    "calm-then-rough": Scenario(3, (calm, overload, bad_network, blackouts), catalog_members=3, cloud=True),
    "long-outages": Scenario(3, (long_outages,), catalog_members=3),
    "chaos": Scenario(4, (chaos,), catalog_members=3, cloud=True, short_epochs=True),
    "classic-chaos": Scenario(4, (chaos,), "classic", short_epochs=True),
    "half-dead": Scenario(3, (black_holes, stutter, last_words), cloud=True),
    "classic-half-dead": Scenario(3, (black_holes, stutter, last_words), "classic", cloud=True),
    "cut-and-restart": Scenario(5, (restarts_behind_a_cut, cut_and_crash, any_order)),
    "unreliable-store": Scenario(3, (unreliable_store,), short_epochs=True),
    "seven": Scenario(7, (holder_after_holder, minorities, many_die), cloud=True, catalog_members=3),
    "two": Scenario(2, (each_of_two, even_splits)),
    "catalog-members": Scenario(3, (catalog_members, catalog_disks), catalog_members=3, short_epochs=True),
    "outages": Scenario(3, (catalog_outages, store_outages), catalog_members=3, cloud=True),
    "holder-cut": Scenario(3, (holder_loses_catalog, holder_loses_store), catalog_members=3, short_epochs=True),
    "isolations": Scenario(3, (isolations, shattered), cloud=True),
    "links": Scenario(4, (single_links, even_splits), short_epochs=True),
    "pauses": Scenario(3, (pauses, flapping), cloud=True, short_epochs=True),
    "kills": Scenario(3, (kills, many_die, newcomers, blackouts), short_epochs=True),
    "old-catalog": Scenario(3, (revoked_token, old_catalog, moved_catalog), short_epochs=True),
    "lost-store": Scenario(3, (lost_store,)),
    "creeping": Scenario(3, (creeping_isolation,)),
    "moving": Scenario(3, (moving_split, deaf_holder)),
    "creeping-five": Scenario(5, (creeping_isolation,)),
    "roaming": Scenario(5, (roaming_cut,)),
    "classic-roaming": Scenario(5, (roaming_cut,), "classic"),
    "storeless": Scenario(3, (all_lose_store, next_write_is_refused_or_stored, owner_without_store, lost_store_and_restart), cloud=True),
    "one-storeless": Scenario(3, (delegated_writes_outlive_all_copies, one_loses_store, holder_without_store, lost_store_and_restart), cloud=True),
    "flood": Scenario(3, (valid_flood,), cloud=True),
    "filling-flood": Scenario(3, (filling_flood,), cloud=True),
    "flood-and-kill": Scenario(3, (flood_and_kill,), cloud=True),
    "followers": Scenario(3, (followers_resume,), short_epochs=True),
    "followers-cut": Scenario(3, (followers_through_cuts,), cloud=True, short_epochs=True),
    "rush": Scenario(3, (rush,), cloud=True),
    "idle-connections": Scenario(3, (idle_connections,)),
    "sluggish-catalog": Scenario(4, (holder_loses_slow_catalog,), extra_flags=("--catalog-latency", "410ms")),
    "stuttering-catalog": Scenario(4, (holder_loses_stuttering_catalog,), cloud=True),
    "hung-swaps": Scenario(8, (many_cannot_commit,), cloud=True),
    "storeless-roles": Scenario(4, (each_role_loses_store,), cloud=True),
    "tokens-and-load": Scenario(3, (token_rights, interrupted_load)),
    "one": Scenario(1, (calm, store_outages, blackouts), short_epochs=True),
    "classic-cuts": Scenario(4, (isolations, even_splits), "classic", cloud=True),
    "classic-holder-cut": Scenario(3, (holder_loses_catalog, holder_loses_store), "classic"),
    "classic-kills": Scenario(3, (kills, pauses, blackouts), "classic", cloud=True, short_epochs=True),
    "classic-links": Scenario(3, (single_links, bad_network), "classic", short_epochs=True),
    "classic-outages": Scenario(3, (calm, catalog_outages, store_outages), "classic", short_epochs=True),
    "uploader-kills": Scenario(5, (busier, column_case, uploader_kills), cloud=True),
    "uploader-pauses": Scenario(5, (busier, uploader_pauses), cloud=True, short_epochs=True),
    "uploader-cuts": Scenario(5, (busier, uploader_cuts), cloud=True),
    "uploader-stranded": Scenario(4, (busier, uploader_loses_store_or_catalog), cloud=True, short_epochs=True),
    "uploader-late": Scenario(5, (busier, late_packets), cloud=True, short_epochs=True),
    "uploader-bad-store": Scenario(4, (busier, uploader_and_bad_store), cloud=True, short_epochs=True),
    "uploader-lost-store": Scenario(4, (busier, uploader_and_lost_store), cloud=True),
    "uploader-and-next": Scenario(14, (uploader_and_next,), cloud=True, short_epochs=True),
    "uploaders-split": Scenario(4, (several_uploaders,), cloud=True),
    "slow-roles": Scenario(5, (busier, slow_roles), cloud=True),
    "packs-one": Scenario(3, (busier, one_pack_store_fails, blackouts), cloud=True, extra_flags=PACK_STORES),
    "packs-emptied": Scenario(3, (busier, pack_stores_emptied, pack_stores_emptied), cloud=True, short_epochs=True, extra_flags=PACK_STORES),
    "packs-two": Scenario(3, (two_pack_stores_away, store_outages), cloud=True, extra_flags=PACK_STORES),
    "packs-and-nodes": Scenario(3, (without_a_pack_store(kills, many_die, flapping, deaf_holder),), cloud=True, short_epochs=True, extra_flags=PACK_STORES),
    "packs-chaos": Scenario(4, (chaos,), cloud=True, short_epochs=True, extra_flags=PACK_STORES),
}
