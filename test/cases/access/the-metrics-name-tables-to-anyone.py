"""docs/security.md: a token's --tables hides every other table from it. The lag's metric named tables and groups, and counted their rows, to anyone at all."""
from _ingest_kafka import Connection, batch
from _operator_parts import commit
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("merger"), c.create("scans")
    link = Connection(c)
    assert link.deliver("merger", batch([{"id": n} for n in range(5)])) == 0
    assert wait_until(lambda: commit(link, "lawyers", "merger", 3) == 0, 20)
    scraper = c.new_token("prometheus", "read")
    lag = 'turntable_consumer_lag_records{group="lawyers",topic="merger"} 2'
    expect(wait_until(lambda: lag in c.call("GET", "/metrics", token=scraper).ok().text, 30), "a reader of all tables is not told the lag")
    tokens = {"a reader of another table": c.new_token("north", "read", tables=["scans"]), "a writer": c.new_token("depot", "append"), "a wrong token": "wrong"}
    for who, header in {"a stranger": "", **{who: f"Bearer {token}" for who, token in tokens.items()}}.items():
        text = c.call("GET", "/metrics", headers={"Authorization": header}).ok().text
        expect("turntable_ready 1" in text, f"{who} does not get the other metrics")
        expect(not (named := [line for line in text.splitlines() if "merger" in line or "lawyers" in line]), f"{who} is told {named}")


main(case)
