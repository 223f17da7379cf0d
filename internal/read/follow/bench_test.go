package follow

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/peercache"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// peakTable returns half a second of the peak day's hot table, in versions of 10 ms, and a peer cache that has its rows.
func peakTable(b *testing.B) (*world, *peercache.Cache) {
	var create struct{ Columns table.Schema }
	plan, err := load.NewPlan(load.Shape{PeakDay: true, Rate: 50_000, Tables: 1, Depots: 1000, Names: load.ByKey, Shard: 1, Shards: 1}, 1, time.Second)
	if err != nil || json.Unmarshal([]byte(load.Schema), &create) != nil {
		b.Fatal(err)
	}
	view := &member.View{Members: []member.Member{{Incarnation: 1}}}
	peers := peercache.New(peercache.Config{Standing: func() (*member.View, table.Incarnation, bool) { return view, 1, true }})
	snap := table.Snapshot{Root: table.NewRoot(names[0], create.Columns)}
	for sent := int32(0); sent < 25_000; {
		r := table.Record{Kind: table.Append}
		for range 500 {
			file, err := rows.FromNDJSON(snap.Root.Schema, plan.AppendBody(nil, sent))
			if sent++; err != nil {
				b.Fatal(err)
			}
			w := table.Write{Attempt: table.Attempt{Origin: 1, Serial: uint64(sent)}, Rows: file.Rows, File: table.File{Length: int64(len(file.Bytes)), Checksum: table.Checksum(file.Bytes)}}
			r.Writes = append(r.Writes, w)
			peers.Share([]table.Copy{{Attempt: w.Attempt, Rows: file.Bytes}})
		}
		r.Follow(snap.Head)
		snap.Head, snap.Tail = r.Head(), append(snap.Tail, r)
	}
	return &world{snaps: []table.Snapshot{snap}}, peers
}

// BenchmarkFeeds times the making of feeds of all of the hot table's rows, as they come and when they have fallen behind.
func BenchmarkFeeds(b *testing.B) {
	w, peers := peakTable(b)
	scanner, snap := scan.New(scan.Config{Catalog: w, Store: w, Peers: peers}), &w.snaps[0]
	for _, c := range []struct{ queries, versions, spare int }{{1, 1, 0}, {3, 1, 0}, {3, 1, 4}, {1, 50, 0}, {1, 50, 4}} {
		b.Run(fmt.Sprintf("queries=%d/versions=%d/spare-cores=%d", c.queries, c.versions, c.spare), func(b *testing.B) {
			h := New(Config{})
			h.spareCores, h.watching = semaphore.NewWeighted(int64(c.spare)), true
			var feeds []*feed
			for i := range c.queries {
				q := scan.Query{Limit: -1, Where: []string{fmt.Sprint(table.VersionColumn, ".ge.", -i)}[:min(i, 1)]}
				result, err := scanner.Open(context.Background(), names[0], q)
				if err != nil {
					b.Fatal(err)
				}
				f, err := h.join(limit.Client{}, result.Prepare(q), 0, time.Now())
				if feeds = append(feeds, f); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				for _, f := range feeds {
					f.version = 0
				}
				for at := 0; at < len(snap.Tail); at += c.versions {
					h.advanceFeeds(feeds, feeds[0].query.InRecords(snap.Tail[at:][:c.versions]))
				}
				if err := context.Cause(feeds[0].ctx); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(int64(b.N)*snap.Head.Rows), "ns/row")
		})
	}
}
