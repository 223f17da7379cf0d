package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/age"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/recovery/verify"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// The limits are shrunk, so that an hour at a low rate has final files and runs, chains, lookup indexes, a manifest chunk and expired keys.
func TestAgedTablesAreAsIfWritten(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	c := cluster.Start(t, up.Config{Nodes: 2})
	info, ctx, api := c.Info(), t.Context(), c.Caller("node-1", time.Minute)
	secrets, err := trust.New(info.Secret)
	must(err)
	objects, err := store.Open(ctx, store.Config{URL: info.Store.Endpoint + "/" + info.Store.Bucket, AccessKey: info.Store.AccessKey, SecretKey: info.Store.SecretKey})
	must(err)
	defer objects.Close()
	client, err := catalog.Open(catalog.Config{Endpoints: info.Catalog.Endpoints, TLS: secrets.ClientTLS()})
	must(err)
	defer client.Close()

	shape := load.Shape{Rate: 30, Tables: 6, Depots: 600, Names: load.Mixed, PeakDay: true, Shard: 1, Shards: 1}
	past, err := load.NewPast(shape, time.Hour, time.Now().Add(-time.Hour))
	must(err)
	config := age.Config{Catalog: client, Store: objects, Past: past, Node: "ageing", Limits: maintain.DefaultLimits.WithFileBytes(256 << 10)}
	config.Limits.RunNames, config.Limits.SegmentBytes, config.Limits.ChunkEntries = 2000, 128<<10, 32
	for i := range shape.Tables {
		config.Tables = append(config.Tables, fmt.Sprint("t", i))
		api.Expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/"+config.Tables[i], load.Schema)
	}
	fewer := config
	fewer.Tables = config.Tables[1:]
	if _, err := age.Archive(ctx, fewer); err == nil || !strings.Contains(err.Error(), "no other tables") {
		t.Errorf("ageing a cluster that has another table gave %v", err)
	}
	archived, err := age.Archive(ctx, config)
	must(err)

	hot, err := client.Read(ctx, "t0", 0)
	must(err)
	m, err := archive.New(objects).Manifest(ctx, hot.Root)
	must(err)
	chunked, _ := m.Chunked()
	keys, producers := m.Segments[archive.Keys], m.Segments[archive.Producers]
	if chunked == 0 || len(archive.LookupIndexes(m.Files)) < 2 || !producers[1].Chained || keys[0].First == 1 || hot.Epoch < 120 {
		t.Errorf("in epoch %d it has %d files in a chunk, %d lookup indexes, keys from version %d on, and the second run of producers %+v",
			hot.Epoch, chunked, len(archive.LookupIndexes(m.Files)), keys[0].First, producers[1])
	}

	check := func() {
		for i, name := range config.Tables {
			report, err := verify.Table(ctx, client, objects, name)
			if err != nil || len(report.Problems) > 0 || report.Rows != archived[i].Rows || report.Writes != archived[i].Writes {
				t.Errorf("%s should have %+v, but has %+v: %v", name, archived[i], report, err)
			}
		}
	}
	check()
	for i, name := range config.Tables {
		if left := past.Tables[i].Writes - archived[i].Writes; left < 0 || left > age.MaxTail {
			t.Errorf("%s has a tail of %d writes", name, left)
		}
		// The last of those that are archived are repeats, whatever their kind of name, and the next is not.
		for _, n := range []int64{0, 1, archived[i].Writes - 2, archived[i].Writes - 1, archived[i].Writes} {
			w := past.Tables[i].Write(n)
			headers := []string{"Content-Type", "application/x-ndjson", "Idempotency-Key", past.Key(&w)}
			if w.Sequence != 0 {
				headers = append(headers[:2], "Turntable-Producer", past.Producer(w.Depot), "Turntable-Sequence", strconv.Itoa(int(w.Sequence)))
			}
			if forgotten := w.Due < past.Age-table.KeyEpochs*table.EpochLength; w.Sequence != 0 || !forgotten {
				var answer cluster.Answer
				cluster.Eventually(t, time.Minute, func() error { // A node may not have heard of the new epoch yet.
					if answer = api.Call(http.MethodPost, "/v1/tables/"+name+"/rows", string(past.AppendBody(nil, &w)), headers...); answer.Status != http.StatusOK {
						return fmt.Errorf("%v", answer)
					}
					return nil
				})
				if n < archived[i].Writes && !strings.Contains(answer.Body, `"duplicate":true`) {
					t.Errorf("write %d of %s has landed again: %v", n, name, answer)
				}
			}
			found := api.Expect(t, http.StatusOK, http.MethodGet, "/v1/tables/"+name+"/rows?where=parcel.eq."+past.Parcel(&w, 0), "")
			if !past.IsRow([]byte(found.Body), &w, 0) || past.IsRow([]byte(found.Body+found.Body), &w, 0) || past.IsRow(nil, &w, 0) {
				t.Errorf("write %d of %s is found as %q", n, name, found.Body)
			}
		}
		archived[i].Rows += int64(past.Tables[i].Rows(archived[i].Writes))
		archived[i].Writes++
	}

	c.Kill("node-1", "node-2")
	c.Restart("node-1", "node-2")
	c.AwaitReady(time.Minute, "node-1", "node-2")
	check()
	if _, err := age.Archive(ctx, config); err == nil || !strings.Contains(err.Error(), "only new tables") {
		t.Errorf("ageing them again gave %v", err)
	}
}
