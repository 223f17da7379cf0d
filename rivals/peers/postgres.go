//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// The index has one entry for each write, not each row. That is the least that makes a repeated COPY fail as a whole.
	createTable = `CREATE TABLE %s (parcel text NOT NULL, scanned_at timestamptz NOT NULL, depot int NOT NULL, event text NOT NULL,
			postcode text, weight_kg float8, order_id bigint, fragile bool, writer smallint, sequence int, line smallint);
		CREATE UNIQUE INDEX ON %[1]s (writer, sequence) WHERE line = 0`
	// selectRows spells them as the load does, which makes comparing them quick.
	selectRows = `SELECT format('{"parcel":"%s","scanned_at":"%s","depot":%s,"event":"%s","postcode":%s,"weight_kg":%s,"order_id":%s,"fragile":%s}',
		parcel, to_char(scanned_at AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"'), depot, event,
		coalesce('"' || postcode || '"', 'null'), weight_kg, order_id, fragile::text) FROM `
	probeConnections = 8
)

// postgres is a primary and two standbys. A commit waits until the primary and either standby have synced it.
type postgres struct {
	*servers
	admin   *pgconn.PgConn
	probing chan *pgconn.PgConn
}

func startPostgres(ctx context.Context, s *servers) (_ system, err error) {
	p := &postgres{servers: s, probing: make(chan *pgconn.PgConn, probeConnections)}
	if err := p.startServers(); err != nil {
		return nil, err
	}
	if err := await(ctx, func() error { p.admin, err = p.dial(ctx, 0); return err }); err != nil {
		return nil, err
	}
	if err := p.awaitStandbys(ctx, "sync_state = 'quorum'"); err != nil {
		return nil, err
	}
	for table := range tables {
		if err := p.admin.Exec(ctx, fmt.Sprintf(createTable, tableName(table))).Close(); err != nil {
			return nil, err
		}
	}
	for range probeConnections {
		conn, err := p.dial(ctx, 0)
		if err != nil {
			return nil, err
		}
		p.probing <- conn
	}
	return p, nil
}

func (p *postgres) startServers() error {
	installed, _ := filepath.Glob("/usr/lib/postgresql/*/bin/postgres") // the pattern is well formed
	if installed == nil {
		return errors.New("install Debian's postgresql first")
	}
	server := installed[len(installed)-1]
	if p.stopWith = syscall.SIGQUIT; os.Geteuid() == 0 { // Postgres does not run as root.
		const nobody = 65534
		p.user = &syscall.Credential{Uid: nobody, Gid: nobody}
		if err := os.Chown(p.dir, nobody, nobody); err != nil {
			return err
		}
	}
	err := p.command("sh", "-ec", `"$0" -D db-0 -U postgres -A trust -E UTF8 --locale C --no-sync
		for i in 1 2; do cp -a db-0 db-$i; touch db-$i/standby.signal; done`, filepath.Join(filepath.Dir(server), "initdb")).Run()
	for i := 0; i < copies && err == nil; i++ {
		err = p.start(server, "-D", fmt.Sprint("db-", i), "-h", "127.0.0.1", "-p", strconv.Itoa(p.basePort+i), "-k", "",
			fmt.Sprint("--max_connections=", *writers+100), "--shared_buffers=2GB", "--wal_buffers=64MB", "--min_wal_size=8GB", "--max_wal_size=16GB",
			"--synchronous_standby_names=ANY 1 (*)", "--wal_retrieve_retry_interval=100ms",
			fmt.Sprint("--primary_conninfo=host=127.0.0.1 user=postgres port=", p.basePort))
	}
	return err
}

// dial connects to a server, of which the primary is the first, for as long as ctx lasts.
func (p *postgres) dial(ctx context.Context, server int) (*pgconn.PgConn, error) {
	conn, err := pgconn.Connect(ctx, "postgres://postgres@"+p.address(server)+"/postgres?sslmode=disable")
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Conn().Close() })
	}
	return conn, err
}

func (p *postgres) awaitStandbys(ctx context.Context, condition string) error {
	return await(ctx, func() error {
		found := p.admin.ExecParams(ctx, "SELECT pid FROM pg_stat_replication WHERE "+condition, nil, nil, nil, nil).Read()
		if found.Err == nil && len(found.Rows) < copies-1 {
			return fmt.Errorf("only %d standbys have %s", len(found.Rows), condition)
		}
		return found.Err
	})
}

// checkpoint lets the servers reuse their log's files, as those do that have run for long. Making new ones stalls commits.
func (p *postgres) checkpoint(ctx context.Context) error {
	for server := range copies {
		conn, err := p.dial(ctx, server)
		if err != nil {
			return err
		}
		if err := errors.Join(conn.Exec(ctx, "CHECKPOINT").Close(), p.awaitStandbys(ctx, "replay_lsn > (pg_control_checkpoint()).checkpoint_lsn")); err != nil {
			return err
		}
	}
	return nil
}

func (p *postgres) connect(ctx context.Context, _, table int) (sender, error) {
	conn, err := p.dial(ctx, 0)
	statement := "COPY " + tableName(table) + " FROM STDIN (FORMAT csv, NULL 'null')"
	return func(ctx context.Context, w *write) error {
		_, err := conn.CopyFrom(ctx, bytes.NewReader(csv(w)), statement)
		return err
	}, err
}

// csv drops the fields' names from a write's JSON, and adds the write's own. No value of the load has a comma or an escape.
func csv(w *write) []byte {
	out, line := make([]byte, 0, 4<<10), 0
	for row := range bytes.Lines(w.ndjson()) {
		for field := range bytes.SplitSeq(bytes.TrimSuffix(row, []byte("}\n")), []byte(",")) {
			_, value, _ := bytes.Cut(field, []byte(":"))
			out = append(append(out, value...), ',')
		}
		out = fmt.Appendf(out, "%d,%d,%d\n", w.writer, w.sequence, line)
		line++
	}
	return out
}

// watch asks the primary, since a standby may not show the row yet.
func (p *postgres) watch(w *write) finder {
	return func(ctx context.Context) (rows []byte, _ error) {
		conn := <-p.probing
		defer func() { p.probing <- conn }()
		from := fmt.Sprintf("%s WHERE writer = %d AND sequence = %d AND line = 0", tableName(probedTable), w.writer, w.sequence)
		err := selectFrom(ctx, conn, from, func(row []byte) error { rows = append(rows, row...); return nil })
		return rows, err
	}
}

func (p *postgres) scan(ctx context.Context, table int, each func([]byte) error) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn, err := p.dial(ctx, 0)
	if err != nil {
		return err
	}
	return selectFrom(ctx, conn, tableName(table), each)
}

func selectFrom(ctx context.Context, conn *pgconn.PgConn, from string, each func([]byte) error) error {
	result := conn.ExecParams(ctx, selectRows+from, nil, nil, nil, nil)
	for result.NextRow() {
		if err := each(result.Values()[0]); err != nil {
			return err
		}
	}
	_, err := result.Close()
	return err
}
