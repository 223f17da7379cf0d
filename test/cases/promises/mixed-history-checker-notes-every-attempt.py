"""The record of a mixed history must have every attempt. Here the store holds up the last unnamed writes until two seconds
after the load has ended. If their client exits without noting them, the judge takes each one that lands for a refused write (P19)."""
import json
import multiprocessing
import pathlib
import tempfile
import time
import types

import _mixed_clients as http
from _mixed_clients import FIXED, MOVING, Client, now
from _mixed_run import work_as_crew
from harness import Cluster, expect, main


def case() -> str:
    cluster = Cluster("--nodes 3")
    run = types.SimpleNamespace(cluster=cluster, seed=1, folder=pathlib.Path(tempfile.mkdtemp()), until=now() + 60, key_life=25)
    for name in FIXED + MOVING:
        assert http.create(Client(run, "operator"), name)["status"] in (200, 201, 409)
    run.until = now() + 4
    crew = multiprocessing.get_context("fork").Process(target=work_as_crew, args=(run, [(f"unnamed{n}", http.unnamed_writer) for n in range(3)]))
    crew.start()
    time.sleep(max(0, run.until - 0.5 - now()))
    cluster.pause("store")
    crew.join(2.5)
    cluster.resume("store")
    crew.join()
    time.sleep(3)
    assert cluster.await_ready()
    events = [json.loads(line) for file in run.folder.iterdir() for line in file.read_text().splitlines()]
    statuses = {event["w"]: event["status"] for event in events if event["op"] == "append"}
    landed = {row["w"] for name in FIXED + MOVING for row in cluster.rows(name)}
    expect(landed <= statuses.keys(), f"{len(landed - statuses.keys())} of {len(landed)} writes landed with no recorded attempt")
    expect(all(statuses[w] in (200, *http.UNSURE) for w in landed), "a refused write has landed")
    return f"each of {len(landed)} writes has its attempt"


main(case)
