"""Postgres alone, and with two standbys of which a commit waits for one."""

from system import SQL_COLUMNS, System, sql, until

SETTINGS = {
    "max_connections": 600, "shared_buffers": "4GB", "wal_buffers": "64MB", "max_wal_size": "8GB", "wal_keep_size": "4GB",
    "hot_standby_feedback": "on", "wal_retrieve_retry_interval": "100ms", "jit": "off", "random_page_cost": 1.1,
}


class Postgres(System):
    protocol, extensions = "postgres", ("postgres_scanner",)
    connections = 64

    def start(self):
        self.driver_env = {"CONNECTIONS": str(self.connections)}
        self.read_from = next(self.ports)
        self.addresses = [self.read_from]
        self.start_primary()

    def start_primary(self):
        self.postgres("primary", self.addresses[0], **SETTINGS)
        sql(self.addresses[0], f"CREATE TABLE scans ({SQL_COLUMNS}); CREATE INDEX ON scans (scanned_at); "
                               'CREATE TABLE writes (key text COLLATE "C" PRIMARY KEY)')

    def lose_machine(self):
        self.destroy("primary")
        self.start_primary()

    def reader(self):
        db = super().reader()
        db.execute(f"ATTACH 'host=127.0.0.1 port={self.read_from} user=postgres' AS pg (TYPE postgres, READ_ONLY)")
        return db

    def table(self, _db):
        return "pg.scans"


class ReplicatedPostgres(Postgres):
    connections = 400  # Each is idle while its commit crosses the hop.

    def start(self):
        super().start()
        primary = self.addresses[0]
        sql(primary, "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")  # The standbys copy this.
        self.hops = {port: self.far(port) for port in (primary, next(self.ports), next(self.ports))}
        self.addresses = list(self.hops)
        for port in self.addresses[1:]:
            self.postgres(f"standby-{port}", port, standby_of=self.hops[primary], **SETTINGS)
        sql(primary, "SELECT pg_reload_conf()")

    def settle(self):
        [[written]] = sql(self.addresses[0], "SELECT pg_current_wal_flush_lsn()")
        for port in self.addresses[1:]:
            until(lambda: sql(port, f"SELECT pg_last_wal_replay_lsn() >= '{written}'")[0][0])

    def lose_machine(self):
        """Fails over at once, and so leaves out the time that Patroni or the like takes to notice."""
        self.destroy("primary")
        other, newest = sorted(self.addresses[1:], key=lambda port: sql(port, "SELECT pg_last_wal_receive_lsn() - '0/0'"))
        sql(newest, "SELECT pg_promote(wait => false)")
        sql(other, f"ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 port={self.hops[newest]} user=postgres'")
        sql(other, "SELECT pg_reload_conf()")
        self.read_from = newest
