"""Sends the same record through each door."""
import itertools

from _loading import expect_loaded
from harness import expect

_numbers = itertools.count()


def produce(cluster, topic, *values):
    """Sends records with librdkafka, and returns the errors of those that were not acknowledged."""
    import confluent_kafka
    answers, producer = [], confluent_kafka.Producer({
        "bootstrap.servers": cluster.parts[cluster.nodes[0]]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
        "sasl.username": "any", "sasl.password": cluster.token, "message.timeout.ms": 20000, "log_level": 2})
    for value in values:
        producer.produce(topic, value, partition=0, on_delivery=lambda error, _: answers.append(error))
    assert producer.flush(40) == 0
    return [error.name() for error in answers if error]


def rejects(cluster, table):
    return cluster.call("GET", f"/v1/tables/{table}/rejects").ok().lines()


def new_table(cluster, columns):
    """A column is given by its type, or by all of its description but the name."""
    table, described = f"d{next(_numbers)}", [{"name": name, **(kind if isinstance(kind, dict) else {"type": kind})} for name, kind in columns.items()]
    reply = cluster.call("PUT", f"/v1/tables/{table}", {"columns": described})
    expect(reply.status != 400, f"the table is refused: {reply.text}")
    reply.ok()
    return table


def by_kafka(cluster, columns, *values):
    """Sends records to a new table, and returns its rows and its rejects."""
    table = new_table(cluster, columns)
    errors = produce(cluster, table, *values)
    expect(not errors, f"the records {values} got {errors}")
    return cluster.rows(table), rejects(cluster, table)


def expect_by_kafka(cluster, columns, value, rows):
    got, rejected = by_kafka(cluster, columns, value)
    expect(got == rows and not rejected, f"the record {value!r} was acknowledged, and gave the rows {got} and the rejects {[r['error'] for r in rejected]}")


def expect_by_http(cluster, columns, kind, body, row):
    reply = cluster.append(table := new_table(cluster, columns), body, headers={"Content-Type": kind})
    expect(reply.status == 200 and cluster.rows(table) == [row], f"{body!r} as {kind} got {reply.status} {reply.text}, and gave {cluster.rows(table)}")


def expect_at_every_door(cluster, columns, line, row):
    expect_by_kafka(cluster, columns, line, [row])
    for kind in "application/x-ndjson", "application/json":
        expect_by_http(cluster, columns, kind, line, row)
    expect_loaded(cluster, repr(line), line + "\n", [row], table=new_table(cluster, columns), suffix="ndjson")


def expect_refused(cluster, columns, *lines):
    """What would have to be guessed still gets 400, or becomes a reject."""
    table = new_table(cluster, columns)
    for line in lines:
        expect(cluster.append(table, line).status == 400, f"{line!r} was not refused, and gave {cluster.rows(table)}")
    rows, rejected = by_kafka(cluster, columns, *lines)
    expect(not rows and len(rejected) == len(lines), f"the records {lines} gave the rows {rows} and {len(rejected)} rejects")
