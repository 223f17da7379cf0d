package etcd

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/ports"
)

// A member that has copied from the others votes a while before it serves. A write that it helps to commit then must outlast one old disk.
func TestAWriteSurvivesOnAMemberThatWasJustPromoted(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	tr, err := trust.New(trust.NewSecret())
	check(err)
	base, release, err := ports.Reserve([]int{0, 1, 2, 3, 4, 5})
	check(err)
	t.Cleanup(release)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	addresses, members := []string{ports.Loopback(base), ports.Loopback(base + 2), ports.Loopback(base + 4)}, make([]*Member, 3)
	dirs, old := []string{t.TempDir(), t.TempDir(), t.TempDir()}, t.TempDir()
	config := func(i int) Config {
		return Config{Dir: dirs[i], Listen: addresses[i], Members: addresses, Trust: tr, Log: slog.New(slog.DiscardHandler)}
	}
	stop := func(which ...int) {
		for _, i := range which {
			if members[i] != nil {
				members[i].Close()
				members[i] = nil
			}
		}
	}
	defer stop(0, 1, 2)
	start := func(which ...int) {
		var all sync.WaitGroup
		errs := make([]error, len(members))
		for _, i := range which {
			all.Go(func() { members[i], errs[i] = Start(ctx, config(i)) })
		}
		all.Wait()
		check(errors.Join(errs...))
	}
	// The leader may be changing.
	insist := func(call func(context.Context) error) {
		for {
			brief, cancel := context.WithTimeout(ctx, 2*time.Second)
			err := call(brief)
			if cancel(); err == nil {
				return
			}
			check(ctx.Err())
			time.Sleep(pollInterval)
		}
	}
	key := []byte("account")

	start(0, 1, 2)
	stop(0)
	check(os.CopyFS(old, os.DirFS(dirs[0])))
	start(0)

	stop(2)
	dirs[2] = t.TempDir()
	copying, crash := config(2), errors.New("crash")
	copying.onceItVotes = func() error {
		stop(1)
		insist(func(ctx context.Context) error {
			_, err := members[0].etcd.Server.Put(ctx, &pb.PutRequest{Key: key, Value: []byte("debit")})
			return err
		})
		return crash
	}
	if members[2], err = Start(ctx, copying); !errors.Is(err, crash) {
		t.Fatal(err)
	}
	stop(0)

	dirs[0] = old
	start(0, 1, 2)
	insist(func(ctx context.Context) error {
		got, err := members[1].etcd.Server.Range(ctx, &pb.RangeRequest{Key: key})
		if err == nil && len(got.Kvs) == 0 {
			t.Error("the committed write is gone")
		}
		return err
	})
}
