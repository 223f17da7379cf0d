//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/up"
)

// A door is a way to send writes to Turntable.
type door int

const (
	byClient  door = iota // the Go client, which makes up each write's key
	byNumbers             // the same with the writer's own numbers, which cost one more request each
	byKafka
)

// turntable is three nodes, three catalog members, three pack stores and a main store, with default settings.
type turntable struct {
	up.Info
	door    door
	readers [copies]*client.Client
	seen    atomic.Uint64 // a version of probedTable that has been read
}

func (d door) startTurntable(ctx context.Context, s *servers) (system, error) {
	command, err := filepath.Abs(*binary)
	if err != nil {
		return nil, err
	}
	t, dir := &turntable{door: d}, filepath.Join(s.dir, "cluster")
	if err := s.start(command, "up", "--dir", dir, "--base-port", "0", "--nodes", "3", "--catalog-members", "3", "--pack-stores", "3"); err != nil {
		return nil, err
	}
	if err := await(ctx, func() error { t.Info, err = up.ReadInfo(dir); return err }); err != nil {
		return nil, err
	}
	for node := range t.readers {
		if t.readers[node], err = t.dial(ctx, node); err != nil {
			return nil, err
		}
	}
	var schema client.Table
	err = json.Unmarshal([]byte(load.Schema), &schema)
	for table := 0; table < tables && err == nil; table++ {
		_, err = t.readers[0].CreateTable(ctx, tableName(table), schema.Columns)
	}
	return t, err
}

func (t *turntable) dial(ctx context.Context, node int) (*client.Client, error) {
	c, err := client.New(client.Config{URLs: t.NodeURLs()[node : node+1], Token: t.Token})
	if err == nil {
		context.AfterFunc(ctx, c.Close)
	}
	return c, err
}

func (t *turntable) connect(ctx context.Context, writer, table int) (sender, error) {
	if t.door == byKafka {
		return producer(ctx, writer, table, kgo.SeedBrokers(t.Role(up.RoleNode)[writer%copies].Kafka),
			kgo.SASL(plain.Auth{User: "any", Pass: t.Token}.AsMechanism()))
	}
	c, err := t.dial(ctx, writer%copies)
	return func(ctx context.Context, w *write) error {
		out := client.Write{Body: w.ndjson()}
		if t.door == byNumbers {
			out.Producer, out.Sequence = fmt.Sprint("writer-", writer), uint64(w.sequence)
		}
		_, err := c.Write(ctx, tableName(table), out)
		return err
	}, err
}

// watch looks for the parcel among the rows that are newer than an earlier probe. By HTTP, it asks another node than the writer's.
func (t *turntable) watch(w *write) finder {
	query := client.Query{After: t.seen.Load(), Where: []string{"parcel.eq." + w.firstParcel()}}
	return func(ctx context.Context) (rows []byte, _ error) {
		version, err := t.read(ctx, w.writer+1, probedTable, query, func(row []byte) error { rows = append(rows, row...); return nil })
		t.seen.Store(version)
		return rows, err
	}
}

func (t *turntable) scan(ctx context.Context, table int, each func([]byte) error) error {
	_, err := t.read(ctx, table, table, client.Query{}, each)
	return err
}

func (t *turntable) read(ctx context.Context, node, table int, query client.Query, each func([]byte) error) (version uint64, _ error) {
	stream, err := t.readers[node%copies].Read(ctx, tableName(table), query, client.NDJSON)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	lines := bufio.NewScanner(stream)
	for lines.Scan() {
		if err := each(lines.Bytes()); err != nil {
			return 0, err
		}
	}
	return stream.Version, lines.Err()
}
