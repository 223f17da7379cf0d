package finders_test

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/finders"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkCopyRun copies four whole runs at a time through a real mesh with round trips of 2 ms. Its CPU is that of both ends.
func BenchmarkCopyRun(b *testing.B) {
	builder := rowindex.NewBuilder(rowindex.About{RowSpan: table.RowSpan{End: rowindex.BlockRows}}, rowindex.BlockRows)
	for id := range int64(rowindex.BlockRows) {
		builder.Add([]uint64{uint64(id) * 0x9e3779b97f4a7c15}, []int64{id})
	}
	run := builder.Finish(func() {})
	keys, err := trust.New(trust.NewSecret())
	var services [2]*finders.Service
	var address string
	for i := range services {
		listener, failure := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
		if err := errors.Join(err, failure); err != nil {
			b.Fatal(err)
		}
		address = listener.Addr().String()
		m := mesh.New(mesh.Config{
			Address: address, ServerTLS: keys.ServerTLS(), ClientTLS: keys.ClientTLS(), Latency: 2 * time.Millisecond,
			OnMessage: func() {}, Refused: func(string) {}, Log: slog.Default(),
		})
		b.Cleanup(m.Close)
		services[i] = finders.New(b.Context(), finders.Config{
			Scanner: &node{runs: rowindex.Runs{run}}, Send: func(to string, message *pb.LookupMessage) { m.Send(to, mesh.Lookups, message) },
			Standing: func() (*member.View, table.Incarnation, bool) {
				return &member.View{Format: finders.FormatFinders}, 0, true
			},
		})
		mesh.Handle(m, mesh.Lookups, services[i].Receive)
		m.Serve(listener)
	}
	offer := &pb.LookupMessage{Kind: &pb.LookupMessage_Report_{Report: &pb.LookupMessage_Report{Tables: []*pb.LookupMessage_Table{{Name: name, Finds: true, IndexedRows: 1}}}}}
	cpu := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	const atOnce = 4
	began := cpu()
	b.SetBytes(atOnce * run.Bytes())
	for b.Loop() {
		_ = services[0].Receive(address, offer)
		var copying sync.WaitGroup
		for range atOnce {
			copying.Go(func() {
				if services[0].CopyRun(b.Context(), name, rowindex.Key{}, run.End) == nil {
					b.Error("no copy")
				}
			})
		}
		copying.Wait()
	}
	b.ReportMetric(float64(cpu()-began)/float64(b.N)/atOnce/rowindex.BlockRows, "cpu-ns/row")
}
