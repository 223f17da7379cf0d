"""Spark gets JWTs from an issuer by itself, and runs statements that outlast them."""

import json
import threading
from collections.abc import Iterator
from typing import Any

import engines
import local
import mock_issuer
import pytest

pytestmark = pytest.mark.xdist_group("sign_on")
# A client's first JWT lasts this long, and its later ones an hour.
LIFE = 15
# This is 0, and takes longer than that.
SLOWLY = f"CAST(coalesce(nullif(reflect('java.lang.Thread', 'sleep', {LIFE * 1200}L), 'null'), '0') AS long)"


@pytest.fixture(scope="module")
def issuer(tmp_path_factory: pytest.TempPathFactory) -> Iterator[mock_issuer.Issuer]:
    rules: list[dict[str, object]] = [{"claim": "scope", "has": "etl", "right": "admin"}]
    with mock_issuer.running(tmp_path_factory.mktemp("issuer"), LIFE, rules, "-renews-for-long") as running:
        yield running


@pytest.fixture(scope="module")
def cluster(issuer: mock_issuer.Issuer, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Any]:
    with pytest.MonkeyPatch.context() as patch:
        for name, value in issuer.node_settings.items():
            patch.setenv(name, value)
        with local.up(tmp_path_factory.mktemp("cluster"), 0) as running:
            patch.undo()
            yield running


def signed_on(cluster: Any, issuer: mock_issuer.Issuer, name: str, cached: bool) -> tuple[Any, str]:
    """Returns Spark's session and its name for a new table with the row 1. The table, the catalog and the client all have one name."""
    cluster.node(0).create(name, [{"name": "n", "type": "long"}, {"name": "_turntable_writer", "type": "string"}])
    engine, cache = engines.Spark(cluster, cluster.urls[0], "iceberg/rw", tells=not cached), str(cached).lower()
    engine.spark.sql(f"INSERT INTO {engine.catalog}.default.{name} VALUES (1, NULL)")  # Spark's slow start must not use up the JWT.
    engine.spark.conf.set(f"spark.sql.catalog.{name}", "org.apache.iceberg.spark.SparkCatalog")
    for key, value in {
        "type": "rest", "uri": cluster.urls[0] + "/iceberg/rw", local.DELEGATION: "vended-credentials",
        "cache-enabled": cache, "header.X-Turntable-Cache-Enabled": cache, "cache.expiration-interval-ms": "-1",
        "rest.auth.type": "oauth2", "oauth2-server-uri": issuer.token_url, "credential": f"{name}:{mock_issuer.SECRET}", "scope": "etl",
        "token-exchange-enabled": "false",
    }.items():
        engine.spark.conf.set(f"spark.sql.catalog.{name}.{key}", value)
    return engine.spark, f"{name}.default.{name}"


@pytest.mark.parametrize("name, statement, want", [
    ("inserts", f"INSERT INTO {{}} SELECT 2 + {SLOWLY}, NULL FROM range(1)", [(0, "first"), (1, "first"), (2, "oidc:inserts")]),
    ("updates", f"UPDATE {{}} SET n = 2 + {SLOWLY} WHERE n = 1", [(0, "first"), (2, "oidc:updates")]),
], ids=["insert", "update"])
def test_a_statement_outlasts_its_jwt(cluster: Any, issuer: mock_issuer.Issuer, name: str, statement: str, want: list[tuple[int, str]]) -> None:
    spark, table = signed_on(cluster, issuer, name, cached=False)
    granted, depot = issuer.granted(), threading.Timer(LIFE / 2, cluster.node(0).append, (name, '{"n": 0}'))
    depot.start()
    spark.sql(statement.format(table))
    depot.join()
    assert issuer.granted() >= granted + 2
    assert sorted(tuple(row) for row in spark.sql(f"SELECT * FROM {table}").collect()) == want
    assert sorted(tuple(json.loads(line).values()) for line in cluster.node(0).call("GET", f"/v1/tables/{name}/rows").splitlines()) == want


def test_a_cached_table_that_has_outlasted_its_jwt_replaces_no_rows_until_it_is_loaded_again(cluster: Any, issuer: mock_issuer.Issuer) -> None:
    spark, table = signed_on(cluster, issuer, "caches", cached=True)
    spark.sql(f"INSERT INTO {table} SELECT 2 + {SLOWLY}, NULL FROM range(1)")
    for statement in (f"INSERT OVERWRITE {table} VALUES (3, NULL)", f"TRUNCATE TABLE {table}"):
        with pytest.raises(Exception, match="has renewed its JWT"):
            spark.sql(statement)
    assert spark.sql(f"SELECT * FROM {table}").count() == 2
    spark.sql(f"REFRESH TABLE {table}")
    spark.sql(f"TRUNCATE TABLE {table}")
    assert spark.sql(f"SELECT * FROM {table}").count() == 0
