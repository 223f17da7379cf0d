package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/turntable-db/turntable/internal/table"
)

// When its file reaches the quota, etcd raises an alarm and refuses every put, so nothing can be
// committed and no node can join. The file never shrinks by itself, and the alarm outlives a restart.
// So what clients can pile up is refused early, and the nodes clear an alarm that is raised anyway.

const (
	// clearShare is what every member's file is brought within before the alarm is cleared.
	clearShare = 0.9
	// refilledShare is more than a file has that has just been brought within clearShare.
	refilledShare = 0.95
	// writeShare is how much of the quota may be in use before writes are refused. Each table's tail is bounded,
	// but their sum is not, and the checkpoints that shorten them need room too.
	writeShare = 0.75
	// fastestGrowth, in bytes a second, is more than writes can add.
	fastestGrowth = 64 << 20
	// assumedQuota is etcd's default. Releases before 3.6 do not report theirs.
	assumedQuota = 2 << 30
	// maxCreations bounds what one node can add between a look at the size and its effect on it.
	maxCreations = 8

	roomInterval = time.Second
	// shortestInterval is how often etcd brings its size up to date.
	shortestInterval = 100 * time.Millisecond
	// reclaimTimeout is enough to copy a database of 8 GiB.
	reclaimTimeout = 5 * time.Minute
	// busyPatience is how long a member may seem to be shrinking before it counts as away. Its disk may hang.
	busyPatience = time.Minute
	// absentAfter is how many connections in a row a member that is being shrunk may fail to take.
	absentAfter = 3
)

var errFull = fmt.Errorf("%w: the catalog is full, and takes no writes. The nodes free what they can; if that is not enough, "+
	"restart the catalog with a larger quota", table.ErrUnavailable)

var errCrowded = fmt.Errorf("%w: the catalog is nearly full, and takes no writes until checkpoints have made room", table.ErrBusy)

// Why a member's file has not been shrunk.
var (
	errInUse     = errors.New("nearly all of its quota is in use")
	errShrinking = errors.New("it is busy, most likely because another node is shrinking it")
)

// room is what a client knows about the catalog's space.
type room struct {
	last      atomic.Pointer[pb.StatusResponse]
	full      atomic.Bool
	leastUsed atomic.Int64 // see WorthCompacting
	settled   lowWater
	creating  chan struct{}
	scraper   scraper
	scales    scales
	// busySince has the members, by URL, that take connections and have not answered since. Only WatchRoom touches it.
	busySince map[string]time.Time
}

func quotaOf(s *pb.StatusResponse) int64 { return cmp.Or(s.GetDbSizeQuota(), assumedQuota) }

func (e *endpoint) status(ctx context.Context, timeout time.Duration) (*pb.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return pb.NewMaintenanceClient(e.conn).Status(ctx, &pb.StatusRequest{})
}

// Size returns how many bytes one member's database takes on disk.
func (c *Client) Size(ctx context.Context) (int64, error) {
	status, err := c.measure(ctx)
	return status.GetDbSize(), err
}

func (c *Client) measure(ctx context.Context) (*pb.StatusResponse, error) {
	status, _, err := c.measureWithin(ctx, surveyTimeout)
	return status, err
}

// measureWithin also reports whether etcd has refused the status, which then has no alarms.
func (c *Client) measureWithin(ctx context.Context, timeout time.Duration) (status *pb.StatusResponse, refused bool, err error) {
	status, err = c.router.current().status(ctx, timeout)
	if refused = onlyForRoot(err); refused {
		status, err = c.scrapedSizes(ctx)
	}
	if err == nil {
		c.room.last.Store(status)
		c.room.settled.note(status.DbSizeInUse, time.Now())
	}
	return status, refused, err
}

// isFull measures the catalog, and reports whether etcd's alarm is raised. It calls blind if the size cannot be had.
func (c *Client) isFull(ctx context.Context, blind func(error)) (bool, error) {
	status, refused, err := c.measureWithin(ctx, callTimeout)
	if !refused {
		return slices.ContainsFunc(status.GetErrors(), func(e string) bool { return strings.Contains(e, pb.AlarmType_NOSPACE.String()) }), err
	}
	if err != nil && ctx.Err() == nil {
		blind(err)
	}
	if c.Full() == nil {
		return false, nil
	}
	// A refused put has told of the alarm, and only another can tell of its end.
	if _, err = c.do(ctx, put(requestKey, nil)); errors.Is(err, errFull) {
		return true, nil
	}
	return false, err
}

// growthLimit is how many bytes tables, columns and tokens may take (see definitions.go). A compaction
// may copy every page that is in use, so the file grows to twice that. At least half of the
// quota is then left for the tables' tails and for etcd's recent history. A large quota is
// mostly left, because 512 MiB of columns already take several times as much of etcd's and the nodes' memory.
func growthLimit(quota int64) int64 { return min(quota/4, max(quota/16, 512<<20)) }

// RoomKept returns the share of growthLimit that the catalog has in use, without the garbage that comes and goes between two compactions.
// It needs WatchRoom to be running.
func (c *Client) RoomKept() float64 {
	return float64(c.room.settled.least()) / float64(growthLimit(quotaOf(c.room.last.Load())))
}

// QuotaKept is RoomKept as a share of a quarter of the quota, which is the same unless the quota is large.
func (c *Client) QuotaKept() float64 {
	return float64(c.room.settled.least()) / float64(quotaOf(c.room.last.Load())/4)
}

// lowWater is the least size in the last one or two periods of lowWaterPeriod.
type lowWater struct {
	mu          sync.Mutex
	now, before int64
	began       time.Time
}

// lowWaterPeriod has a compaction in it, if the catalog is busy.
const lowWaterPeriod = time.Minute

func (w *lowWater) note(size int64, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if at.Sub(w.began) >= lowWaterPeriod {
		w.now, w.before, w.began = size, cmp.Or(w.now, size), at
	}
	w.now = min(w.now, size)
}

func (w *lowWater) least() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return min(w.now, w.before)
}

// CheckRoom returns table.ErrNoRoom if the catalog should take no more tables, columns or tokens.
func (c *Client) CheckRoom(ctx context.Context) error {
	_, _ = c.measure(ctx) // Without an answer the last one stands.
	last := c.room.last.Load()
	if used, quota := last.GetDbSizeInUse(), quotaOf(last); !c.definitionsFit(ctx, 1) {
		return fmt.Errorf("%w: it holds %d MiB, dropped tables included, and takes tables, columns and tokens only up to %d MiB of its quota of %d MiB",
			table.ErrNoRoom, used>>20, growthLimit(quota)>>20, quota>>20)
	}
	return nil
}

// Full returns an error while the catalog is known to refuse every put. It needs WatchRoom to be running.
func (c *Client) Full() error {
	if c.room.full.Load() {
		return errFull
	}
	return nil
}

// Crowded returns an error while the catalog should take nothing that lengthens a tail. It needs WatchRoom to be running.
func (c *Client) Crowded() error {
	if roomForWrites(c.room.last.Load()) < 0 {
		return errCrowded
	}
	return nil
}

func roomForWrites(last *pb.StatusResponse) int64 {
	return int64(writeShare*float64(quotaOf(last))) - last.GetDbSizeInUse()
}

// nextLook is soon enough that writes cannot get far beyond their share meanwhile.
func (c *Client) nextLook() time.Duration {
	interval := roomInterval
	if left := roomForWrites(c.room.last.Load()); left >= 0 && left < fastestGrowth {
		interval = max(shortestInterval, roomInterval*time.Duration(left)/fastestGrowth)
	}
	return interval/2 + rand.N(interval) // so that nodes seldom reclaim at once
}

// WatchRoom follows the catalog's size until ctx ends, and reclaims space whenever it is full.
// Every node does so, since after a restart none can become a member and be given the job.
// Unless compact is set, etcd's history is left alone.
func (c *Client) WatchRoom(ctx context.Context, compact bool, log *slog.Logger) {
	var logged string
	var warned sync.Once
	blind := func(err error) {
		warned.Do(func() {
			log.Warn("the catalog's size is unknown, so nothing is refused before it is full", "error", err)
		})
	}
	for ctx.Err() == nil {
		if full, err := c.isFull(ctx, blind); err == nil {
			c.room.full.Store(full)
			if !full {
				clear(c.room.busySince)
				if logged = ""; c.Crowded() != nil {
					// etcd counts freed pages as in use until it writes again. Any put will do, and this one only asks for heartbeats.
					_, _ = c.do(ctx, put(requestKey, nil))
				}
			} else if err := c.reclaim(ctx, compact); err == nil {
				c.room.full.Store(false)
				log.Warn("the catalog was full, and has room again")
			} else if err.Error() != logged {
				logged = err.Error()
				log.Error("the catalog is full", "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(c.nextLook()):
		}
	}
}

// reclaim drops etcd's history, shrinks each member's file, and clears the alarm. Every step is
// safe at any time and from any number of nodes. If a member that was away still has too large a
// file, it raises the alarm again.
func (c *Client) reclaim(ctx context.Context, compact bool) error {
	ctx, cancel := context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	if _, err := c.do(ctx, get(epochKey)); err != nil { // for the newest revision
		return err
	}
	if compact {
		_ = c.compact(ctx, callTimeout, &pb.CompactionRequest{Revision: c.Revision()}) // It fails if another node was first.
	}
	// Nodes that have waited for the same member go on at the same moment. The one that has shrunk it needs no pause, and so stays ahead.
	pause := roomInterval/4 + rand.N(roomInterval)
	for _, url := range c.config.Endpoints {
		if shrunk, err := c.shrink(ctx, url, pause); shrunk {
			pause = 0
		} else if err != nil {
			if errors.Is(err, errInUse) { // Otherwise another node may be about to clear the alarm, and this would raise one.
				c.recount(ctx)
			}
			return fmt.Errorf("member %s: %w", url, err)
		}
	}
	// Every member may have seemed to be away. Or another node has been quicker, and the catalog has filled again.
	if status, _, err := c.measureWithin(ctx, callTimeout); err != nil {
		return err
	} else if float64(status.DbSize) > refilledShare*float64(quotaOf(status)) {
		return errors.New("its file still takes nearly all of its quota")
	}
	raised, err := c.alarm(ctx, pb.AlarmRequest_GET, 0)
	for _, a := range raised.GetAlarms() {
		if err == nil && a.Alarm == pb.AlarmType_NOSPACE {
			_, err = c.alarm(ctx, pb.AlarmRequest_DEACTIVATE, a.MemberID)
		}
	}
	return err
}

func (c *Client) alarm(ctx context.Context, action pb.AlarmRequest_AlarmAction, member uint64) (*pb.AlarmResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &pb.AlarmRequest{Action: action, MemberID: member, Alarm: pb.AlarmType_NOSPACE}
	return pb.NewMaintenanceClient(c.router.current().conn).Alarm(ctx, request)
}

// recount makes the members notice what has been freed. They count a page as in use until they
// write again, and all that can be written to a full etcd is an alarm. One that is left behind
// here is cleared with the real one.
func (c *Client) recount(ctx context.Context) {
	const noMember = 1
	_, _ = c.alarm(ctx, pb.AlarmRequest_ACTIVATE, noMember)
	_, _ = c.alarm(ctx, pb.AlarmRequest_DEACTIVATE, noMember)
}

// shrink brings one member's file within clearShare of its quota after a pause, unless the member is away. A member
// answers nothing while it shrinks. So a node that finds another at work gives way, and does not go on to the next member.
func (c *Client) shrink(ctx context.Context, url string, pause time.Duration) (shrunk bool, err error) {
	e, err := c.router.dial(url)
	if err != nil {
		return false, err
	}
	defer func() { _ = e.conn.Close() }()
	status, err := e.status(ctx, callTimeout)
	if grpcstatus.Code(err) == codes.DeadlineExceeded && e.conn.GetState() == connectivity.Ready {
		c.room.busySince[url] = cmp.Or(c.room.busySince[url], time.Now())
		if time.Since(c.room.busySince[url]) < busyPatience {
			return false, errShrinking
		}
		return false, nil
	}
	delete(c.room.busySince, url)
	limit := int64(clearShare * float64(quotaOf(status)))
	switch {
	case status.GetDbSize() <= limit || status.Leader == 0: // It may be away, or cut off from the others, and then frees nothing.
		return false, nil
	case status.DbSizeInUse > limit:
		return false, errInUse
	}
	// Another node may begin during the pause. And an answer that has waited for one to end has the size from before.
	select {
	case <-ctx.Done():
	case <-time.After(pause):
	}
	if again, _ := e.status(ctx, callTimeout); again.GetDbSize() <= limit || again.DbSizeInUse > limit {
		return false, errShrinking
	}
	call, giveUp := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer giveUp()
	watching.Go(func() { c.awaitAbsence(call, url); giveUp() })
	if _, err = pb.NewMaintenanceClient(e.conn).Defragment(call, &pb.DefragmentRequest{}); call.Err() != nil {
		return false, ctx.Err()
	}
	return err == nil, err
}

// awaitAbsence returns when ctx ends, or a member has taken no connection for several tries in a row. One that is only busy still does.
func (c *Client) awaitAbsence(ctx context.Context, url string) {
	for missed := 0; missed < absentAfter; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(roomInterval):
		}
		missed++
		if e, err := c.router.dial(url); err == nil {
			if _, _ = e.status(ctx, callTimeout); e.conn.GetState() == connectivity.Ready {
				missed = 0
			}
			_ = e.conn.Close()
		}
	}
}
