package limit

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// blockYielding takes all turns in the share of reads, so that whoever queues there stays.
func blockYielding(t *testing.T) {
	release, err := Reads.inside.Take(t.Context(), math.MaxInt64)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
}

// queuesAfter reports whether a request has to queue for idle CPU after a step.
func queuesAfter(ctx context.Context, step func()) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	Yield(ctx)
	step()
	Yield(ctx)
	return ctx.Err() != nil
}

func TestWorkQueuesForIdleCPUButAWaitDoesNot(t *testing.T) {
	blockYielding(t)
	synctest.Test(t, func(t *testing.T) {
		for waits := range 2 {
			ctx := WithRequest(t.Context(), Client{Token: "reader"}, nil)
			queued := queuesAfter(ctx, func() {
				began := time.Now()
				if time.Sleep(time.Second); waits == 1 {
					Waited(ctx, began)
				}
			})
			if queued != (waits == 0) {
				t.Errorf("after %d waits, it has queued: %v", waits, queued)
			}
		}
	})
}

func TestWorkInStridesDoesNotQueueBehindOtherWork(t *testing.T) {
	blockYielding(t)
	ctx := InStrides(WithRequest(t.Context(), Client{Token: "reader"}, nil), time.Millisecond)
	if queuesAfter(ctx, func() { time.Sleep(time.Millisecond) }) || ClientOf(ctx).Token != "reader" {
		t.Error("it has queued, or is charged to another client")
	}
}

// BenchmarkYield times a millisecond of one reader's work, while its token's other requests keep the queue for idle CPU full.
func BenchmarkYield(b *testing.B) {
	for _, stride := range []time.Duration{0, 4 * time.Millisecond} {
		b.Run(fmt.Sprint("stride=", stride), func(b *testing.B) {
			ctx, stop := context.WithCancel(WithRequest(b.Context(), Client{Token: "reader"}, nil))
			var others sync.WaitGroup
			defer others.Wait()
			defer stop()
			for range 190 {
				others.Go(func() {
					for ctx.Err() == nil {
						Reads.Turn(ctx)
						work(200 * time.Microsecond)
					}
				})
			}
			for own := InStrides(ctx, stride); b.Loop(); Yield(own) {
				work(time.Millisecond)
			}
		})
	}
}

func work(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
		continue
	}
}
