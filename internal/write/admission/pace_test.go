package admission

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// link is a store that takes so long, and to which bytes go in order at so many a second.
type link struct {
	latency time.Duration
	rate    int64
	mu      sync.Mutex
	free    time.Time
}

func (l *link) send(bytes int64) {
	l.mu.Lock()
	l.free = time.Now().Add(max(time.Until(l.free), 0) + time.Duration(bytes)*sec/time.Duration(l.rate))
	sent := l.free
	l.mu.Unlock()
	time.Sleep(time.Until(sent) + l.latency)
}

// town is an account in front of a link, with depots that make 200 small writes a second.
type town struct {
	*Account
	link
	sync.WaitGroup
	t *testing.T
}

func (w *town) write(client string, bytes int64, work func()) bool {
	write := writeOf(client)
	ok := w.Screen(write.Client) == nil && w.Admit(write, bytes) == nil && w.Begin(context.Background(), write) == nil
	if ok {
		work()
	}
	w.Release(write, ok)
	return ok
}

// depots returns the p99 of their waits.
func (w *town) depots(length time.Duration) time.Duration {
	var writes sync.WaitGroup
	waits := make([]time.Duration, length/(5*ms))
	for i := range waits {
		time.Sleep(5 * ms)
		writes.Go(func() {
			began := time.Now()
			if !w.write("depot"+strconv.Itoa(i)+"/"+strconv.Itoa(i%20), 1000, func() { w.send(1000) }) {
				w.t.Error("a depot was refused")
			}
			waits[i] = time.Since(began)
		})
	}
	writes.Wait()
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

// crowd is clients that each write again as soon as they can. It counts the writes that land.
func (w *town) crowd(ctx context.Context, clients int, client func(int) string, bytes int64, work func()) *atomic.Int64 {
	var landed atomic.Int64
	for i := range clients {
		w.Go(func() {
			for time.Sleep(time.Duration(i) * ms / 8); ctx.Err() == nil; time.Sleep(ms) {
				if w.write(client(i), bytes, work) {
					landed.Add(1)
				} else {
					time.Sleep(100 * ms)
				}
			}
		})
	}
	return &landed
}

func inTown(t *testing.T, test func(ctx context.Context, w *town)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		w := &town{Account: New(0, 0), link: link{latency: 50 * ms, rate: 40e6}, t: t}
		test(ctx, w)
		stop()
		w.Wait()
		if w.InProgress() != 0 || w.paced.Held() != 0 || w.gate.pace.held != 0 {
			t.Error("something was not given back")
		}
	})
}

func TestAClientThatFillsTheLinkIsPacedButKeepsMostOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		clients int
		bytes   int64
		client  func(int) string
	}{
		"large bodies": {64, 512 << 10, func(int) string { return "bulk/bulk" }},
		"many tables":  {1000, 16 << 10, func(i int) string { return "bulk/t" + strconv.Itoa(i%400) }},
		"many tokens":  {1000, 16 << 10, func(i int) string { return strconv.Itoa(i) + "/bulk" }},
	} {
		inTown(t, func(ctx context.Context, w *town) {
			alone := w.depots(3 * sec)
			landed := w.crowd(ctx, c.clients, c.client, c.bytes, func() { w.send(c.bytes) })
			beside := w.depots(20 * sec)
			if used := landed.Load() * c.bytes / 20; beside > 2*alone || used < w.rate*8/10 {
				w.t.Errorf("%s: the depots' p99 went from %v to %v, and the other client got %d bytes a second", name, alone, beside, used)
			}
		})
	}
}

func TestWritesThatWaitForTheirOwnTableCountAgainstNoOne(t *testing.T) {
	inTown(t, func(ctx context.Context, w *town) {
		alone := w.depots(3 * sec)
		w.crowd(ctx, 3000, func(int) string { return "stuck/stuck" }, 100, func() { <-ctx.Done() })
		if beside := w.depots(20 * sec); beside > alone+ms {
			w.t.Errorf("the depots' p99 went from %v to %v", alone, beside)
		}
	})
}

func TestALargeClientThatSlowsNoOneIsNotHeldBack(t *testing.T) {
	inTown(t, func(ctx context.Context, w *town) {
		w.depots(3 * sec)
		landed := w.crowd(ctx, 8, func(int) string { return "load/load" }, 4<<20, func() { time.Sleep(400 * ms) })
		w.depots(5 * sec)
		landed.Store(0)
		if w.depots(10 * sec); landed.Load() < 190 {
			w.t.Errorf("%d of 200 writes landed", landed.Load())
		}
	})
}

// Each of them retries at once, whether it was refused or its rows were bad.
func TestAFloodThatFailsIsAnsweredSlowly(t *testing.T) {
	inTown(t, func(ctx context.Context, w *town) {
		const clients = 1000
		w.depots(3 * sec)
		var answers atomic.Int64
		for range clients {
			w.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(ms) {
					write := writeOf("bad/bad")
					if w.Screen(write.Client) == nil && w.Admit(write, 10) == nil && w.Begin(ctx, write) == nil {
						time.Sleep(20 * ms)
					}
					w.Release(write, false)
					answers.Add(1)
				}
			})
		}
		w.depots(5 * sec)
		answers.Store(0)
		if w.depots(4 * sec); answers.Load() > 15*clients {
			w.t.Errorf("each client got %d answers in 4 s", answers.Load()/clients)
		}
	})
}

// A Kafka connection begins its batches one after another, and some of them fail.
func TestAPacedClientsSmallWritesDoNotWaitBehindItsLargeOnes(t *testing.T) {
	for _, bytes := range []int64{100, 50 << 10, 200 << 10} {
		inTown(t, func(ctx context.Context, w *town) {
			w.depots(3 * sec)
			w.crowd(ctx, 8, func(int) string { return "bulk/bulk" }, 4<<20, func() { w.send(4 << 20) })
			w.Go(func() { w.depots(20 * sec) })
			time.Sleep(5 * sec)
			began := time.Now()
			for i := range 80 {
				write := writeOf("bulk/bulk")
				if w.Screen(write.Client) != nil || w.Admit(write, bytes) != nil || w.Begin(ctx, write) != nil {
					w.t.Errorf("write %d of %d bytes was refused", i, bytes)
				}
				if i%4 == 0 {
					w.Abandon(write)
				} else {
					w.Go(func() { w.send(bytes); w.Release(write, true) })
				}
			}
			if took := time.Since(began); took > 6*sec {
				w.t.Errorf("80 writes of %d bytes took %v to begin", bytes, took)
			}
		})
	}
}

// The hot table has its share of the peak day. Holding it back does nothing for the others, whose wait has doubled for another reason.
func TestALargeNodeDoesNotRefuseItsHotTableWhenAllWritesSlowDown(t *testing.T) {
	tuning.FindMemory(8 * tuning.LeastMemory)
	defer tuning.FindMemory(tuning.LeastMemory)
	inTown(t, func(_ context.Context, w *town) {
		const perSecond, seconds = 4000, 4
		w.latency = 100 * ms
		w.depots(3 * sec)
		w.latency = 220 * ms
		w.Go(func() { w.depots(seconds * sec) })
		var refused atomic.Int64
		for i := range seconds * perSecond {
			time.Sleep(sec / perSecond)
			w.Go(func() {
				if !w.write(strconv.Itoa(i)+"/hot", 500, func() { w.send(500) }) {
					refused.Add(1)
				}
			})
		}
		if w.Wait(); refused.Load() > 0 {
			t.Errorf("%d of the hot table's writes were refused", refused.Load())
		}
	})
}

// The writes of a bundle begin one after another. Here none of them lands, as during a stall.
func TestAPacedClientIsRefusedOnlyWhileOthersWrite(t *testing.T) {
	for _, othersGoOn := range []bool{false, true} {
		inTown(t, func(ctx context.Context, w *town) {
			if w.depots(3 * sec); othersGoOn {
				w.latency *= 4 // or the allowance would grow
				w.Go(func() { w.depots(5 * sec) })
			}
			began, screen := time.Now(), w.Screener()
			var refusal error
			for i := 0; i < 2000 && refusal == nil; i++ {
				write := writeOf("gateway/scans")
				refusal = errors.Join(screen(write.Client), w.Admit(write, 100), w.Begin(ctx, write))
				w.Go(func() { <-ctx.Done(); w.Release(write, false) })
			}
			if took := time.Since(began); (refusal != nil) != othersGoOn || took > placeWait {
				w.t.Errorf("others go on: %t. The bundle got %v after %v", othersGoOn, refusal, took)
			}
		})
	}
}

func TestAHotTableIsNotRefusedDuringAHandover(t *testing.T) {
	inTown(t, func(_ context.Context, w *town) {
		var refused atomic.Int64
		for i := range 16000 {
			if time.Sleep(ms / 2); i == 6000 {
				w.link.mu.Lock()
				w.free = time.Now().Add(2500 * ms)
				w.link.mu.Unlock()
			}
			w.Go(func() {
				if !w.write("depot"+strconv.Itoa(i)+"/"+strconv.Itoa(i%2*(i%400)), 1000, func() { w.send(1000) }) {
					refused.Add(1)
				}
			})
		}
		if w.Wait(); refused.Load() > 0 {
			w.t.Errorf("%d writes were refused", refused.Load())
		}
	})
}

func TestTenantsThatAreAllLargeDoNotStayHeldBack(t *testing.T) {
	inTown(t, func(ctx context.Context, w *town) {
		w.depots(3 * sec)
		w.latency *= 3
		landed := w.crowd(ctx, 1000, func(i int) string { return "gateway" + strconv.Itoa(i%2) + "/t" + strconv.Itoa(i) }, 100, func() { w.send(100) })
		w.depots(sec)
		time.Sleep(10 * sec)
		landed.Store(0)
		if time.Sleep(3 * sec); landed.Load() < 18000 {
			t.Errorf("%d of 20,000 writes landed", landed.Load())
		}
	})
}
