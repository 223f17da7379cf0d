//go:build debezium

package keyed

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

var (
	connectJars = flag.String("connect", "", "the folder with the jars of connect.xml")
	changeFor   = flag.Duration("change-for", 30*time.Second, "for how long the source changes, and nodes are killed")
	settings    = flag.String("settings", "", "more settings for Kafka Connect, with commas between them")
)

const (
	publication = "create publication dbz_publication for all tables with (publish_via_partition_root = true);"
	sourceTable = `create table orders (id bigint, region text, n int not null, price numeric(12,2), weight numeric, day date, at timestamp, milli timestamp(3),
		zoned timestamptz, code uuid, doc jsonb, tags text[], paid bool, essay text, scan bytea, primary key (id, region));
		alter table orders alter essay set storage external, alter scan set storage external, replica identity full`
	targetTable = `{"key": ["id", "region"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "region", "type": "string", "required": true},
		{"name": "n", "type": "int", "required": true}, {"name": "price", "type": "decimal(12,2)"}, {"name": "weight", "type": "decimal(20,4)"},
		{"name": "day", "type": "date"}, {"name": "at", "type": "timestamp"}, {"name": "milli", "type": "timestamp"}, {"name": "zoned", "type": "timestamptz"},
		{"name": "code", "type": "uuid"}, {"name": "doc", "type": "json"}, {"name": "tags", "type": "list<string>"}, {"name": "paid", "type": "boolean"},
		{"name": "essay", "type": "string"}, {"name": "scan", "type": "binary"}]}`
	// A tenth of the rows have values so large that Postgres logs them with an update only under REPLICA IDENTITY FULL.
	upsert = `insert into orders select i, 'r' || i %% 3, 0, random() * 2000 - 1000, round(random()::numeric, i %% 5), '1960-01-01'::date + i * 7, clock_timestamp(),
		clock_timestamp(), clock_timestamp(), gen_random_uuid(), jsonb_build_array(i), array['a', null, i::text], nullif(i %% 3, 0) = 1,
		repeat(md5(random()::text), case i %% 10 when 0 then 100 else 1 end), decode(repeat(md5(random()::text), case i %% 20 when 0 then 200 else 1 end), 'hex')
		from generate_series(%d, %d) i on conflict (id, region) do update set essay = excluded.essay, at = excluded.at;`
	// asRows spells the source's rows as a read does.
	asRows = `select row_to_json(r) from (select id, region, n, price::text, weight::numeric(20,4)::text, day, to_char(at, 'YYYY-MM-DD"T"HH24:MI:SS.US') as at,
		to_char(milli, 'YYYY-MM-DD"T"HH24:MI:SS.US') as milli, to_char(zoned at time zone 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"') as zoned,
		code, doc, tags, paid, essay, replace(encode(scan, 'base64'), E'\n', '') as scan from orders) r`
)

// background runs a program until the test ends, and shows the end of its output if that fails.
func background(t *testing.T, cmd *exec.Cmd, stop os.Signal) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if cmd.Stdout, cmd.Stderr = log, log; err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cmd.Process.Signal(stop)
		cmd.Wait()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s: %s", cmd.Path, text[max(len(text)-4000, 0):])
		}
	})
}

// startPostgres returns its port, and a function that runs SQL.
func startPostgres(t *testing.T) (port string, sql func(string) (string, error)) {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	dir, err := os.MkdirTemp("", "postgres")
	if err != nil || found == nil {
		t.Fatal("Debian's postgresql must be installed: ", err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(context.WithoutCancel(t.Context()), filepath.Join(found[0], name), args...)
		if cmd.Dir = dir; os.Geteuid() == 0 { // Postgres does not run as root.
			const nobody = 65534
			os.Chown(dir, nobody, nobody)
			cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		}
		return cmd
	}
	if out, err := command("initdb", "-D", dir, "-U", "shop", "-A", "trust", "-E", "UTF8", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ = net.SplitHostPort(free.Addr().String())
	free.Close()
	background(t, command("postgres", "-D", dir, "-h", "127.0.0.1", "-p", port, "-k", dir, "-F", "-c", "wal_level=logical"), syscall.SIGQUIT)
	return port, func(text string) (string, error) {
		out, err := command("psql", "-XqAt", "-h", "127.0.0.1", "-p", port, "-U", "shop", "-d", "postgres", "-c", text).CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, out)
		}
		return string(out), err
	}
}

// manualsSettings returns those that docs/kafka.md gives for the worker and the connector.
func (s *site) manualsSettings() (lines []string) {
	page, err := os.ReadFile("../../docs/kafka.md")
	s.must(err)
	_, section, _ := strings.Cut(string(page), "## Debezium")
	for _, block := range regexp.MustCompile("(?s)```properties(.*?)```").FindAllStringSubmatch(section, -1) {
		lines = append(lines, block[1])
	}
	return lines
}

// startConnect runs a connector for each list of tables. The worker and the connectors all get the settings, of which each takes its own.
func (s *site) startConnect(port string, tables [][]string, more ...string) {
	var brokers []string
	for _, node := range s.Info().Role(up.RoleNode) {
		brokers = append(brokers, node.Kafka)
	}
	dir := s.t.TempDir()
	worker := []string{
		"bootstrap.servers=" + strings.Join(brokers, ","), "offset.storage.file.filename=" + dir + "/offsets", "listeners=http://127.0.0.1:0", "plugin.discovery=service_load",
		"key.converter=org.apache.kafka.connect.json.JsonConverter", "value.converter=org.apache.kafka.connect.json.JsonConverter",
	}
	for _, client := range []string{"", "producer."} {
		worker = append(worker, client+"security.protocol=SASL_PLAINTEXT", client+"sasl.mechanism=PLAIN",
			fmt.Sprintf(`%ssasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="token" password=%q;`, client, s.Info().Token))
	}
	write := func(name string, lines ...string) string {
		path := filepath.Join(dir, name+".properties")
		s.must(os.WriteFile(path, []byte(strings.Join(slices.Concat(s.manualsSettings(), lines, more), "\n")), 0o600))
		return path
	}
	write("log4j", "log4j.rootLogger=WARN,out", "log4j.appender.out=org.apache.log4j.ConsoleAppender", "log4j.appender.out.layout=org.apache.log4j.SimpleLayout")
	args := []string{
		"-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", dir + ":" + *connectJars + "/*",
		"org.apache.kafka.connect.cli.ConnectStandalone", write("worker", append(worker, strings.Split(*settings, ",")...)...),
	}
	for _, some := range tables {
		args = append(args, write(some[0], "name="+some[0], "slot.name="+some[0], "custom.metric.tags=connector="+some[0], "table.include.list=public."+strings.Join(some, ",public."),
			"connector.class=io.debezium.connector.postgresql.PostgresConnector", "plugin.name=pgoutput", "topic.prefix=shop",
			"database.hostname=127.0.0.1", "database.port="+port, "database.user=shop", "database.dbname=postgres"))
	}
	background(s.t, exec.CommandContext(s.t.Context(), "java", args...), os.Kill)
}

func TestDebeziumLeavesATableEqualToItsSourceWhileNodesAreKilled(t *testing.T) {
	s := start(t, up.Config{Env: []string{"TURNTABLE_EPOCH_LENGTH=3s"}}, targetTable)
	s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/topics/shop.public.orders", `{"table": "t", "envelope": "debezium"}`)
	port, sql := startPostgres(t)
	cluster.Eventually(t, patience, func() error {
		_, err := sql(publication + sourceTable + ";" + fmt.Sprintf(upsert, 1, 2000))
		return err
	})
	s.startConnect(port, [][]string{{"orders"}})
	awaitEqual := func() {
		cluster.Eventually(t, patience, func() error {
			time.Sleep(time.Second)
			source, err := sql(asRows)
			s.must(err)
			want, got := slices.Sorted(strings.Lines(source)), slices.Sorted(strings.Lines(s.call(http.MethodGet, "/rows", "")))
			if rejects := s.call(http.MethodGet, "/rejects?limit=1", ""); rejects != "" {
				t.Fatalf("an event was rejected: %.600s", rejects)
			}
			for i := range max(len(got), len(want)) {
				if i == min(len(got), len(want)) || got[i] != want[i] {
					return fmt.Errorf("%d rows, and %d at the source. They first differ at\n%.600s\n%.600s", len(got), len(want), append(got, "")[i], append(want, "")[i])
				}
			}
			t.Logf("equal, with %d rows", len(got))
			return nil
		})
	}
	awaitEqual()
	// The first half is compared before a truncation can hide its mistakes.
	for _, truncates := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), *changeFor/2)
		changed := make(chan error)
		go func() { changed <- change(ctx, sql, truncates) }()
		for ctx.Err() == nil {
			node := fmt.Sprint("node-", 1+rand.IntN(3))
			time.Sleep(time.Second + rand.N(time.Second))
			t.Log("killing", node)
			s.Kill(node)
			time.Sleep(rand.N(time.Second))
			s.Restart(node)
			s.AwaitReady(patience, node)
		}
		cancel()
		s.must(<-changed)
		awaitEqual()
	}
	// Rows with large values get new keys.
	for _, id := range []int{5000, 5020} {
		_, err := sql(fmt.Sprintf(upsert, id, id) + fmt.Sprint("update orders set id = id + 1 where id = ", id))
		s.must(err)
		awaitEqual()
	}
	changes := s.call(http.MethodGet, "/rows?after=0&columns=id,essay", "")
	if t.Logf("%d changes, %d of them truncations", strings.Count(changes, "\n"), strings.Count(changes, `"id":null`)); strings.Contains(changes, "unavailable") {
		t.Error("a placeholder has been stored")
	}
}

func change(ctx context.Context, sql func(string) (string, error), truncates bool) (err error) {
	for round := 1; ctx.Err() == nil && err == nil; round++ {
		some := func(n int) string {
			from := rand.IntN(2000)
			return fmt.Sprintf(" where id between %d and %d", from, from+n)
		}
		from := rand.IntN(2000)
		text := fmt.Sprintf(upsert, from, from+20) + "update orders set n = n + 1, price = -price" + some(60) + "; delete from orders" + some(10) +
			fmt.Sprintf("; update orders set region = md5(region || %d)", round) + some(2)
		if truncates && round%50 == 5 {
			text += "; truncate orders;" + fmt.Sprintf(upsert, 1, 1000)
		}
		_, err = sql(text)
		time.Sleep(50 * time.Millisecond)
	}
	return err
}
