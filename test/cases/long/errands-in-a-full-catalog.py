# seconds: 900
"""P83: a full catalog refuses only new tables, columns and tokens, and recovers by itself. Wide tables fill a small catalog, while a depot writes and parts fail.
They are then dropped, and once they are erased there must be room again. parts/_errands_run.py explains the variables."""
from harness import main, wait_until
from _errands import garbage, slow_repeats
from _errands_run import ERASE_WITHIN, play

WIDE = {"columns": [{"name": f"column_{n}_{'x' * 40}", "type": "string"} for n in range(1000)]}


def filler(client):
    client.create("scans", id="long")
    made, written, refusals = [], set(), 0
    for n, _ in enumerate(client.rounds(0.05)):
        reply = client.sure("PUT", f"/v1/tables/wide_{n}", WIDE)
        if reply.status != 403:
            made += [f"wide_{n}"] * bool(reply.ok())
            continue
        refusals += 1
        write = client.sure("POST", "/v1/tables/scans/rows", [{"id": n}, {"id": -1}], headers=client.numbered())
        delete = client.sure("DELETE", "/v1/tables/scans/rows?where=id.eq.-1")
        client.verdict("P83", "full-catalog-refused-more", write.status == delete.status == 200, f"{write.text} {delete.text}")
        written.add(n)
    assert refusals, f"{len(made)} tables did not fill the catalog"
    client.await_calm()
    client.verdict("P83", "rows-lost", client.count("scans").keys() == written)
    for table in made:
        client.verdict("P83", "full-catalog-refused-more", (reply := client.sure("DELETE", f"/v1/tables/{table}")).status in (204, 404), reply.text)
    client.verdict("P83", "catalog-stays-full", wait_until(lambda: client.sure("PUT", "/v1/tables/again", WIDE).status != 403, ERASE_WITHIN + 30, 2))


main(lambda: play([filler, slow_repeats], [garbage], more_flags=f"--catalog-quota {48 << 20}"))
