package write

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// A node that stops waits for its checkpoints, and no longer gives the ticks that would end them.
func TestAChangeEndsWhenTheServiceDoes(t *testing.T) {
	unreachable, err := catalog.Open(catalog.Config{Endpoints: []string{"http://127.0.0.1:1"}})
	if err != nil {
		t.Fatal(err)
	}
	defer unreachable.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	bucket := &store.Memory{}
	if err := bucket.Put(ctx, "m", nil); err != nil {
		t.Fatal(err)
	}
	s := New(ctx, Config{
		Commit: commit.Config{Mode: commit.Shared}, Catalog: unreachable, Store: bucket, Mesh: mesh.New(mesh.Config{}),
		Look: func(context.Context) error { return nil }, Requests: func() uint64 { return 0 }, Share: func([]table.Copy) {},
		Registerer: prometheus.NewRegistry(), Log: slog.Default(),
	})
	go s.Run()
	s.SetStatus(member.Status{Self: 1, View: member.View{ID: 1, Issued: 1, Members: []member.Member{{Incarnation: 1, Address: "self"}}}})
	ended := make(chan error, 1)
	go func() {
		_, err := s.Change(ctx, 1, table.Change{Kind: table.Checkpoint, Manifest: "m"}, 1)
		ended <- err
	}()
	for s.Report().Unanswered == 0 && len(ended) == 0 {
		s.Tick()
		<-s.Ticked
		time.Sleep(time.Millisecond)
	}
	stop()
	select {
	case err := <-ended:
		if !errors.Is(err, table.ErrOutcomeUnknown) {
			t.Errorf("got %v", err)
		}
	case <-time.After(10 * time.Second):
		t.Error("it is still waiting")
	}
}

// Pings are not answered while a heartbeat's result is being taken in.
func TestAHeartbeatWithNoNewEpochDoesNotWaitForTheMachines(t *testing.T) {
	s := Service{ctx: t.Context()} // Its machine takes no event, as if it were far behind.
	s.epoch.Store(3)
	done := make(chan struct{})
	go func() {
		s.SetEpoch(3)
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(10 * time.Second):
		t.Error("it waited")
	}
}
