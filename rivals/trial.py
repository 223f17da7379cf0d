"""One trial: writers in processes of their own append to one new table, and the table is read back."""

import bisect
import dataclasses
import itertools
import math
import multiprocessing
import random
import sys
import threading
import time

import rows

DRAIN_SECONDS = 5  # for writes that are under way, or overdue, when the trial's time is up
MOST_PER_SECOND = 3000  # more than 48 writers, each waiting for its answer, get from any system here


@dataclasses.dataclass(frozen=True)
class Load:
    processes: int
    rate: int = 0  # writes a second, arriving at random; 0: each writer sends its next as soon as it may
    in_flight: int = 1  # requests at a time from each process
    batching: bool = False  # one request takes every write that is due

    def writes(self, seconds):
        return (self.rate or MOST_PER_SECOND) * seconds


class Tally:
    """When each write was due, sent and acknowledged, in shared memory so that a stuck writer can simply be killed."""

    def __init__(self, context, load, seconds):
        count = load.writes(seconds)
        self.due, self.sent, self.done = (context.RawArray("d", count) for _ in range(3))
        self.start, self.errors = context.RawValue("d"), context.Value("i")
        self.ready = context.Barrier(load.processes + 1)
        share = count // load.processes
        self.shares = [range(i * share, (i + 1) * share) for i in range(load.processes)]
        if load.rate:
            draw = random.Random(1)
            for mine in self.shares:  # Sorted uniform times are Poisson arrivals of a known count.
                self.due[mine.start:mine.stop] = sorted(draw.uniform(0, seconds) for _ in mine)

    def now(self):
        return time.monotonic() - self.start.value


def write(connect, number, load, seconds, tally, rows_path):
    """Is one writer's process."""
    made, mine, lock = rows.Rows(rows_path), tally.shares[number], threading.Lock()
    clients = [connect(number) for _ in range(load.in_flight)]
    for client in clients:
        client.open()
    tally.ready.wait()  # Every writer is connected,
    tally.ready.wait()  # and the start is set.
    taken = mine.start

    def send(client):
        nonlocal taken
        while True:
            with lock:
                first = taken
                if first == mine.stop or not load.rate and tally.now() >= seconds:
                    return
                time.sleep(max(0, tally.due[first] - tally.now()))
                most = min(mine.stop, first + (client.most_writes or len(mine))) if load.batching else first + 1
                taken = bisect.bisect(tally.due, tally.now(), first + 1, most)
                writes = range(first, taken)
            tally.sent[first:writes.stop] = [tally.now()] * len(writes)
            try:
                client.append(made, writes)
                tally.done[first:writes.stop] = [tally.now()] * len(writes)
            except Exception as e:  # It may have landed all the same, so it is not sent again.
                with tally.errors.get_lock():
                    tally.errors.value += 1
                    if tally.errors.value == 1:
                        print(f"a write failed: {e}"[:300], file=sys.stderr)

    threads = [threading.Thread(target=send, args=[client]) for client in clients]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def run(site, connect, load, seconds, rows_path):
    """Returns the trial's figures. A wait of infinity belongs to a write that was never acknowledged."""
    connect(0).create()
    context = multiprocessing.get_context("spawn")
    tally = Tally(context, load, seconds)
    writers = [context.Process(target=write, args=(connect, i, load, seconds, tally, rows_path), daemon=True)
               for i in range(load.processes)]
    for writer in writers:
        writer.start()
    tally.ready.wait(300)
    conflicts, tally.start.value = site.conflicts(), time.monotonic()
    tally.ready.wait()
    for writer in writers:
        writer.join(max(0, seconds + DRAIN_SECONDS - tally.now()))
    for writer in writers:
        writer.kill()
        writer.join()

    planned = list(itertools.chain(*tally.shares))
    due, sent_at, done_at = tally.due[:], tally.sent[:], tally.done[:]
    sent, done = [i for i in planned if sent_at[i]], [i for i in planned if done_at[i]]
    asked, since = (planned, due) if load.rate else (sent, sent_at)
    waits = sorted(done_at[i] - since[i] if done_at[i] else math.inf for i in asked)
    conflicts = site.conflicts() - conflicts
    reader = connect(1)
    reader.open()
    return {
        "writes/s": sum(done_at[i] <= seconds for i in done) / seconds,
        "p50 ms": 1000 * waits[len(waits) // 2], "p99 ms": 1000 * waits[len(waits) * 99 // 100],
        "asked": len(asked), "acknowledged": len(done), "conflicts": conflicts, "errors": tally.errors.value,
        "starved writers": sum(not any(done_at[mine.start:mine.stop]) for mine in tally.shares),
        "rows": rows.Rows(rows_path).check(reader.read(), sent, done) or "right",
    }


def alone(connect, count, rows_path):
    """Times single writes to a quiet table, and then until a second client holds one of the write's rows."""
    connect(0).create()
    made, writer, reader = rows.Rows(rows_path), connect(0), connect(1)
    writer.open()
    reader.open()
    acknowledged, seen = [], []
    for i in range(count):
        writes = range(i, i + 1)
        # Orders only rise, so every system's statistics can skip the earlier files.
        order, start = made.arrow(writes)["order_id"][-1].as_py(), time.monotonic()
        writer.append(made, writes)
        acknowledged.append(time.monotonic() - start)
        if reader.read(order).num_rows != 1:
            raise RuntimeError("an acknowledged row was not there")
        seen.append(time.monotonic() - start)
    return {"p50 ms": 1000 * sorted(acknowledged)[count // 2], "seen p50 ms": 1000 * sorted(seen)[count // 2],
            "seen max ms": 1000 * max(seen), "rows": made.check(reader.read(), range(count), range(count)) or "right"}
