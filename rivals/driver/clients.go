package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/rpc"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/turntable-db/turntable/internal/bench/load"
)

type write struct {
	load.Write
	key     string
	body    []byte // NDJSON
	attempt int
}

// sender makes one attempt at a write, and returns nil if it was acknowledged.
type sender func(context.Context, write) error

func connect(protocol string, addresses []string) (sender, error) {
	switch protocol {
	case "turntable":
		return toTurntable(addresses), nil
	case "batcher":
		return toBatcher(addresses), nil
	case "kafka":
		return toKafka(addresses)
	case "postgres":
		return toPostgres(addresses)
	}
	return nil, fmt.Errorf("unknown protocol %q", protocol)
}

func toTurntable(nodes []string) sender {
	var transports [16]http.Transport // several, so that their locks do not limit the driver
	for i := range transports {
		transports[i].MaxConnsPerHost, transports[i].MaxIdleConnsPerHost = 300, 300
	}
	token := "Bearer " + os.Getenv("TURNTABLE_TOKEN")
	return func(ctx context.Context, w write) error {
		node := nodes[(int(w.Node)+w.attempt)%len(nodes)]
		r, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+node+"/v1/tables/scans/rows", bytes.NewReader(w.body))
		if err != nil {
			return err
		}
		r.Header = http.Header{"Authorization": {token}, "Content-Type": {"application/x-ndjson"}, "Idempotency-Key": {w.key}}
		response, err := transports[int(w.Depot)%len(transports)].RoundTrip(r)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		if response.StatusCode >= 300 {
			return fmt.Errorf("%s: %s", response.Status, answer)
		}
		return err
	}
}

// toBatcher turns to the standby, which is the second server, whenever the first fails.
func toBatcher(servers []string) sender {
	var connections [16][2]struct {
		sync.Mutex
		client *rpc.Client
	}
	return func(_ context.Context, w write) (err error) {
		server := w.attempt % len(servers)
		c := &connections[int(w.Depot)%len(connections)][server]
		c.Lock()
		if c.client == nil {
			c.client, err = rpc.Dial("tcp", servers[server])
		}
		client := c.client
		c.Unlock()
		if err != nil {
			return err
		}
		if err = client.Call("Queue.Append", w.body, new(bool)); err != nil {
			c.Lock()
			defer c.Unlock()
			if c.client == client {
				_, c.client = client.Close(), nil
			}
		}
		return err
	}
}

// toKafka sends a record for each row, as the Iceberg sink needs. The producers are idempotent and wait for all
// replicas. There are many, because a broker takes one request of a connection at a time, replication included.
func toKafka(brokers []string) (_ sender, err error) {
	var producers [48]*kgo.Client
	for i := range producers {
		producers[i], err = kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.DefaultProduceTopic("scans"),
			kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.Lz4Compression()), kgo.MaxBufferedRecords(1<<20),
			kgo.MetadataMinAge(250*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return retryGap }))
		if err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context, w write) error {
		depot, records := strconv.AppendInt(nil, int64(w.Depot), 10), make([]*kgo.Record, 0, w.Rows)
		for row := range bytes.Lines(w.body) {
			records = append(records, &kgo.Record{Key: depot, Value: row})
		}
		return producers[int(w.Depot)%len(producers)].ProduceSync(ctx, records...).FirstErr()
	}, nil
}

// toPostgres makes a write one prepared statement and one round trip. Its key makes a repeat harmless.
func toPostgres(servers []string) (sender, error) {
	const insert = `WITH new AS (INSERT INTO writes VALUES ($1) ON CONFLICT DO NOTHING RETURNING 1)
		INSERT INTO scans SELECT r.* FROM new, json_populate_recordset(NULL::scans, $2) r`
	pool, err := pgxpool.New(context.Background(), "postgres://postgres@"+strings.Join(servers, ",")+
		"/postgres?sslmode=disable&target_session_attrs=read-write&pool_max_conns="+os.Getenv("CONNECTIONS"))
	return func(ctx context.Context, w write) error {
		array := "[" + string(bytes.ReplaceAll(bytes.TrimSpace(w.body), []byte("\n"), []byte(","))) + "]"
		_, err := pool.Exec(ctx, insert, w.key, array)
		return err
	}, err
}
