"""Thousands of small valid writes at once. They are too many for the record, so they are judged on the spot."""

import asyncio
import json
import multiprocessing
import resource
import secrets
import time
import urllib.parse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from client import PATIENCE
from safety import MAY_HAVE_LANDED

TABLE = "flooded"


async def post(connection, token, body, padding, noise):
    """Returns a write's status, and the version it names or whether its refusal is well formed."""
    reader, writer = connection
    row = json.dumps({"body": body, "line": 0, **({"filler": secrets.token_urlsafe(noise)} if noise else {})}) + " " * padding
    writer.write(
        f"POST /v1/tables/{TABLE}/rows HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
        f"Idempotency-Key: {body}\r\nContent-Length: {len(row)}\r\n\r\n{row}".encode()
    )
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
    status, headers = int(first.split()[1]), dict(line.split(": ", 1) for line in lines)
    answer = json.loads(await reader.readexactly(int(headers["content-length"])))
    if headers.get("connection") == "close":
        writer.transport.abort()
    if status == 200:
        return status, answer["version"]
    if status == 504:
        return status, answer["outcome"] == "unknown"
    return status, status in (429, 503) and answer["outcome"] == "not_written" and "retry-after" in headers


def flood_node(url, token, clients, seconds, reconnect, padding, noise):
    """Runs in a process of its own, so as not to starve the recorded clients. Returns each body's answer."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    address, deadline, answers = urllib.parse.urlsplit(url), time.monotonic() + seconds, {}

    async def client():
        connection = None
        while time.monotonic() < deadline:
            try:
                connection = connection or await asyncio.open_connection(address.hostname, address.port)
            except OSError:
                await asyncio.sleep(0.2)
                continue
            body = f"{address.port}-{len(answers)}"
            answers[body] = "lost", True
            try:
                answers[body] = await asyncio.wait_for(post(connection, token, body, padding, noise), PATIENCE)
            except (OSError, EOFError, asyncio.TimeoutError):
                connection = None
            if connection and (reconnect or connection[1].is_closing()):
                connection[1].transport.abort()
                connection = None
            if answers[body][0] != 200 and not reconnect:
                await asyncio.sleep(0.2)

    async def all_clients():
        await asyncio.gather(*(client() for _ in range(clients)))

    asyncio.run(all_clients())
    return answers


def flood_history(client, node):
    """Not recorded, since the record knows nothing else of this table."""
    return [json.loads(line) for line in client.send(node, "GET", f"/v1/tables/{TABLE}/versions").content.splitlines()]


def flood(client, clients_a_node, seconds, meanwhile, reconnect=False, padding=0, noise=0):
    """Floods every node, calls meanwhile, and checks the table against the answers, which it counts by status.

    With reconnect, a client makes each attempt on a new connection, and does not wait after a refusal.
    padding is bytes of white space in each body, which take room in a node and none in the table. noise is random bytes, which take room in both.
    """
    cluster, require, nodes = client.cluster, client.record.require, client.cluster.names()
    client.create(nodes[0], TABLE)
    client.record.fault(f"flood of {clients_a_node} clients a node")
    with ProcessPoolExecutor(len(nodes), multiprocessing.get_context("spawn")) as pool:
        floods = [pool.submit(flood_node, cluster.parts[n]["url"], cluster.token, clients_a_node, seconds, reconnect, padding, noise) for n in nodes]
        meanwhile()
        answers = {body: answer for each in floods for body, answer in each.result().items()}
    read = client.send(nodes[0], "GET", f"/v1/tables/{TABLE}/rows?columns=body,_turntable_version")
    require(read.status == 200, "recovery", f"the flooded table can be read: {read.status}")
    rows = [tuple(json.loads(line).values()) for line in read.content.splitlines()]
    landed, statuses = dict(rows), Counter(status for status, _ in answers.values())
    missing = [body for body, (status, version) in answers.items() if status == 200 and landed.get(body) != version]
    refused = [body for body in landed if answers[body][0] not in MAY_HAVE_LANDED]
    require(statuses[200] and not missing, "exactly-once", f"a flood's writes {dict(statuses)} are where it was told: {missing[:5]}")
    require(len(landed) == len(rows), "exactly-once", f"a flood's {len(landed)} writes are there once: {len(rows)} rows")
    require(not refused, "not-written", f"a flood's refused writes never land: {refused[:5]}")
    require(all(fine for _, fine in answers.values()), "answers", "a flood's refusals have their outcome and Retry-After")
    return statuses
