"""Spark gets JWTs from an issuer by itself, and runs statements that outlast them."""

import json
import pathlib
import threading
import time
from collections.abc import Iterator
from typing import Any

import mock_issuer
import pytest

import engines
import local

pytestmark = pytest.mark.xdist_group("sign_on")
LIFE = 10


@pytest.fixture
def issuer(tmp_path: pathlib.Path) -> Iterator[mock_issuer.Issuer]:
    with mock_issuer.running(tmp_path, LIFE, [{"claim": "scope", "has": "etl", "right": "admin"}]) as running:
        yield running


@pytest.fixture
def cluster(issuer: mock_issuer.Issuer, tmp_path: pathlib.Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Any]:
    for name, value in issuer.node_settings.items():
        monkeypatch.setenv(name, value)
    with local.up(tmp_path / "cluster", 0) as running:
        yield running


# It is 0, and takes longer than a JWT lasts.
SLOWLY = f"CAST(coalesce(nullif(reflect('java.lang.Thread', 'sleep', {LIFE * 1200}L), 'null'), '0') AS long)"


def signed_on(cluster: Any, issuer: mock_issuer.Issuer, cached: bool) -> tuple[Any, str]:
    """Returns Spark's session, and the name of a catalog with the manual's settings."""
    engine = engines.Spark(cluster, cluster.urls[0], tells=not cached)
    name, cache = "sso_" + engine.catalog, str(cached).lower()
    engine.spark.conf.set(f"spark.sql.catalog.{name}", "org.apache.iceberg.spark.SparkCatalog")
    for key, value in {
        "type": "rest", "uri": cluster.urls[0] + "/iceberg/rw", local.DELEGATION: "vended-credentials",
        "cache-enabled": cache, "header.X-Turntable-Cache-Enabled": cache, "cache.expiration-interval-ms": "-1",
        "rest.auth.type": "oauth2", "oauth2-server-uri": issuer.token_url, "credential": "spark:" + mock_issuer.SECRET, "scope": "etl",
        "token-exchange-enabled": "false",
    }.items():
        engine.spark.conf.set(f"spark.sql.catalog.{name}.{key}", value)
    return engine.spark, name


def test_a_statement_outlasts_its_jwt(cluster: Any, issuer: mock_issuer.Issuer) -> None:
    node = cluster.node(0)
    node.create("t", [{"name": "n", "type": "long"}, {"name": "_turntable_writer", "type": "string"}])
    spark, catalog = signed_on(cluster, issuer, cached=False)
    t = catalog + ".default.t"
    spark.sql(f"INSERT INTO {t} VALUES (1, NULL)")
    for statement in (f"INSERT INTO {t} SELECT 2 + {SLOWLY}, NULL FROM range(1)", f"UPDATE {t} SET n = 3 + {SLOWLY} WHERE n = 2"):
        granted, began = issuer.granted(), time.monotonic()
        depot = threading.Timer(LIFE / 2, node.append, ("t", '{"n": 0}'))
        depot.start()
        spark.sql(statement)
        depot.join()
        assert time.monotonic() - began > LIFE and issuer.granted() > granted
    want = [(0, "first"), (0, "first"), (1, "oidc:spark"), (3, "oidc:spark")]
    assert sorted(tuple(row) for row in spark.sql(f"SELECT * FROM {t}").collect()) == want
    assert sorted(tuple(json.loads(line).values()) for line in node.call("GET", "/v1/tables/t/rows").splitlines()) == want


def test_a_cached_table_that_has_outlasted_its_jwt_replaces_no_rows_until_it_is_loaded_again(cluster: Any, issuer: mock_issuer.Issuer) -> None:
    cluster.node(0).create("t", [{"name": "n", "type": "long"}])
    spark, catalog = signed_on(cluster, issuer, cached=True)
    t = catalog + ".default.t"
    spark.sql(f"INSERT INTO {t} SELECT 1 + {SLOWLY} FROM range(1)")
    for statement in (f"INSERT OVERWRITE {t} VALUES (2)", f"TRUNCATE TABLE {t}"):
        with pytest.raises(Exception, match="has renewed its JWT"):
            spark.sql(statement)
    assert [row.n for row in spark.sql(f"SELECT * FROM {t}").collect()] == [1]
    spark.sql(f"REFRESH TABLE {t}")
    spark.sql(f"INSERT INTO {t} VALUES (3)")
