"""More catalogs and streams for a Spark session."""
import concurrent.futures
import datetime
import itertools

from _engines_common import attempt
from harness import wait_until

_numbers = itertools.count()


def add_catalog(session, cluster, name, base, url=None, documented=False):
    """With `documented`, it has the last two lines of the setup in docs/engines.md too."""
    settings = {"type": "rest", "uri": f"{url or cluster.url()}/{base}", "rest.auth.type": "oauth2", "token": cluster.token,
                "cache-enabled": "false", "header.X-Iceberg-Access-Delegation": "vended-credentials"}
    if documented:
        settings["header.X-Turntable-Cache-Enabled"] = "false"
        session.conf.set("spark.sql.iceberg.snapshot-property.turntable.write", "true")
    session.conf.set(f"spark.sql.catalog.{name}", "org.apache.iceberg.spark.SparkCatalog")
    for key, value in settings.items():
        session.conf.set(f"spark.sql.catalog.{name}.{key}", value)


def stream_from(session, cluster, table, milliseconds):
    """Returns the ids that a new stream from a time gets, or None if it fails."""
    name = f"got{next(_numbers)}"
    rows = session.readStream.option("stream-from-timestamp", str(milliseconds)).table(table)
    stream = rows.writeStream.format("memory").queryName(name).option("checkpointLocation", f"{cluster.directory}/{name}").start()
    error = attempt(stream.processAllAvailable)
    stream.stop()
    return None if error else sorted(row.id for row in session.table(name).collect())


def time_of(cluster, table, version):
    """In Unix milliseconds, by the table's history."""
    text = next(each["time"] for each in cluster.versions(table) if each["version"] == version)
    return (datetime.datetime.fromisoformat(text) - datetime.datetime.fromtimestamp(0, datetime.UTC)) // datetime.timedelta(milliseconds=1)


class Held:
    """Registers the SQL function held(x, name), which returns x once `during` has let it."""

    def __init__(self, session, cluster):
        self.session, self.directory = session, cluster.directory
        directory = str(cluster.directory)

        def held(x, name):
            import os
            import time
            open(f"{directory}/{name}.began", "w").close()
            while not os.path.exists(f"{directory}/{name}.go"):
                time.sleep(0.05)
            return x
        session.udf.register("held", held, "long")

    def during(self, statement, name, action):
        """Calls action while the statement waits in held(…, name). Returns the statement's error, or None."""
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            running = pool.submit(attempt, lambda: self.session.sql(statement))
            try:
                assert wait_until((self.directory / f"{name}.began").exists, 60)
                action()
            finally:
                (self.directory / f"{name}.go").touch()
            return running.result()
