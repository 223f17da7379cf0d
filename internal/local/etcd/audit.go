package etcd

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/turntable-db/turntable/internal/sys/delay"
)

const (
	// The whole database is checked every auditInterval, or less often if that would take
	// more than one part in auditShare of a core.
	auditInterval = 2 * time.Second
	auditShare    = 50
)

var errAuditFailed = errors.New("the audit of the running database failed")

// auditor takes the sums of a running member's new records, and checks against them every
// answer and, now and then, the whole database.
type auditor struct {
	backend func() backend.Backend // etcd replaces it when it takes the leader's database
	file    sumsFile
	suspect chan struct{} // asks for an audit now

	mu   sync.RWMutex // only the auditor's own goroutine changes sums
	sums *sums
}

// withoutPanics turns bbolt's ways of meeting a damaged page into an error.
func withoutPanics(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v", errDamaged, p)
		}
	}()
	return read()
}

// beginRead waits for the write that is under way. etcd shows readers a write's puts a moment before its deletes. A read in
// between would find a compaction finished and its records still there, and the next audit would take those for lost.
func beginRead(b backend.Backend) backend.ReadTx {
	writes := b.BatchTx()
	writes.LockOutsideApply()
	defer writes.Unlock()
	return b.ConcurrentReadTx()
}

// read checks the records after a revision, and returns their sums. settled says that no compaction is under way.
func (a *auditor) read(after int64) (fresh *sums, settled bool, err error) {
	err = withoutPanics(func() (err error) {
		tx := beginRead(a.backend())
		defer tx.RUnlock()
		var r records
		if after == 0 { // On few cores, a swap would otherwise wait at each of its hops for the runtime to preempt this.
			r.rest = func() { delay.Sleep(time.Nanosecond) }
		}
		r.compacting, _ = mvcc.UnsafeReadScheduledCompact(tx)
		r.compacted, _ = mvcc.UnsafeReadFinishedCompact(tx)
		r.revisions, r.values = tx.UnsafeRange(schema.Key,
			mvcc.RevToBytes(mvcc.Revision{Main: after + 1}, mvcc.NewRevBytes()),
			mvcc.RevToBytes(mvcc.Revision{Main: math.MaxInt64}, mvcc.NewRevBytes()), 0)
		settled = r.compacted >= max(r.compacting, a.sums.compacting)
		fresh, err = a.sums.check(r)
		return err
	})
	return fresh, settled, err
}

// extend takes the sums of the records that are new.
func (a *auditor) extend() error {
	fresh, _, err := a.read(a.sums.through)
	if err != nil || len(fresh.known) == 0 {
		return err
	}
	a.mu.Lock()
	a.sums.add(fresh)
	a.mu.Unlock()
	a.file.append(fresh)
	return nil
}

// audit checks every record, and forgets the sums of those that compaction has removed.
func (a *auditor) audit() error {
	fresh, settled, err := a.read(0)
	if err != nil || !settled {
		return err
	}
	if err := a.sums.checkNoneMissing(fresh); err != nil {
		return err
	}
	if a.file.file != nil && fresh.through >= a.sums.through && fresh.compacted == a.file.compacted {
		_ = a.file.file.Sync() // sums that are lost leave their records unchecked, and no more
		return nil
	}
	a.mu.Lock()
	a.sums = fresh
	a.mu.Unlock()
	_ = a.file.rewrite(fresh) // the next audit tries again
	return nil
}

// startAuditor goes on from the sums that the database had at the start, until the member closes or is found damaged.
func (m *Member) startAuditor() error {
	a := &auditor{backend: m.etcd.Server.Backend, sums: m.held.sums, suspect: make(chan struct{}, 1)}
	m.held.sums = nil
	a.file = sumsFile{path: m.disk.sumsFile(), catalog: uint64(m.etcd.Server.Cluster().ID())}
	if err := a.extend(); err != nil {
		return err
	}
	if a.file.rewrite(a.sums) != nil {
		// The disk is full, most likely. After a rollback, the old sums would not fit new records.
		if err := os.RemoveAll(a.file.path); err != nil {
			return err
		}
	}
	m.auditor = a
	m.chores.Go(func() {
		defer a.file.close()
		var err error
		for due := time.Now().Add(auditInterval); m.pause(pollInterval) && !m.isStopping(); {
			// One failure proves nothing: etcd may just have swapped its database for the leader's.
			failed := err != nil
			if err = a.extend(); err == nil && (failed || len(a.suspect) > 0 || time.Now().After(due)) {
				select {
				case <-a.suspect:
				default:
				}
				began := time.Now()
				err = a.audit()
				due = time.Now().Add(max(auditInterval, auditShare*time.Since(began)))
			}
			if err != nil && failed {
				m.damage <- err
				return
			}
		}
		if !m.isStopping() {
			_ = a.extend() // the next start finds any damage
		}
	})
	return nil
}

// isStopping reports whether etcd is closing its database. A read of that panics with a lock held, for which the next would wait for ever.
func (m *Member) isStopping() bool {
	select {
	case <-m.etcd.Server.StoppingNotify():
		return true
	default:
		return false
	}
}

var errSuspect = status.Error(codes.Unavailable, "this catalog member's database may be damaged")

// screen fails if an answer holds a record that is not as it was written.
func (a *auditor) screen(answer any) error {
	headed, ok := answer.(interface{ GetHeader() *pb.ResponseHeader })
	if !ok {
		return nil
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	if !anyRecord(answer, func(kv *mvccpb.KeyValue) bool {
		return kv != nil && (kv.ModRevision > headed.GetHeader().GetRevision() || !a.sums.agrees(kv))
	}) {
		return nil
	}
	select {
	case a.suspect <- struct{}{}:
	default:
	}
	return errSuspect
}

// anyRecord reports whether an answer has a bad record.
func anyRecord(answer any, bad func(*mvccpb.KeyValue) bool) bool {
	switch r := answer.(type) {
	case *pb.RangeResponse:
		// A record that was asked for without its value cannot be checked here.
		return slices.ContainsFunc(r.GetKvs(), func(kv *mvccpb.KeyValue) bool { return len(kv.Value) > 0 && bad(kv) })
	case *pb.TxnResponse:
		return slices.ContainsFunc(r.GetResponses(), func(op *pb.ResponseOp) bool {
			return anyRecord(op.GetResponseRange(), bad) || anyRecord(op.GetResponseTxn(), bad)
		})
	case *pb.WatchResponse:
		return slices.ContainsFunc(r.GetEvents(), func(e *mvccpb.Event) bool { return bad(e.Kv) })
	}
	return false
}

func (a *auditor) screenCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	answer, err := handle(ctx, request)
	if err != nil {
		return nil, err
	}
	return answer, a.screen(answer)
}

func (a *auditor) screenStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	err := handle(server, screenedStream{stream, a, ctx, cancel})
	if errors.Is(context.Cause(ctx), errSuspect) {
		return errSuspect
	}
	return err
}

// screenedStream ends at a bad record. After a failed send alone, etcd would leave the watch open and silent.
type screenedStream struct {
	grpc.ServerStream
	auditor *auditor
	ctx     context.Context
	cancel  context.CancelCauseFunc
}

func (s screenedStream) Context() context.Context { return s.ctx }

func (s screenedStream) SendMsg(answer any) error {
	if err := s.auditor.screen(answer); err != nil {
		s.cancel(err)
		return err
	}
	return s.ServerStream.SendMsg(answer)
}
