package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

const (
	surveyTimeout = 400 * time.Millisecond
	surveyPause   = 100 * time.Millisecond
	// A connection that is silent for this long is dialled afresh: after a long cut, TCP's
	// own retries would come too seldom to notice the heal in time.
	redialAfter = 3 * time.Second
	// Fixed flow-control windows turn off gRPC's bandwidth probes, a ping per exchange.
	windowSize = 4 << 20
)

// endpoint is a connection to one member of the catalog.
type endpoint struct {
	url    string
	conn   *grpc.ClientConn
	kv     pb.KVClient
	silent time.Time // since when it has missed the surveys, or zero
	// answered is when it last answered a call, or nil.
	answered atomic.Pointer[time.Time]
}

func (e *endpoint) answeredWithin(d time.Duration) bool {
	answered := e.answered.Load()
	return answered != nil && time.Since(*answered) < d
}

// reign is the time of one leader, as far as surveys have seen.
//
// A follower passes a call on to the leader that it knows, and if that one has died never
// answers it. So calls end with their reign, and their callers try again at once.
type reign struct {
	term uint64 // 0 until a leader is found
	over context.Context
	end  context.CancelFunc
}

func newReign(term uint64) *reign {
	over, end := context.WithCancel(context.Background())
	return &reign{term, over, end}
}

// router keeps calls pointed at the catalog's leader, or failing that at a member that has one.
type router struct {
	config    Config
	all       []*endpoint // owned by run
	chosen    atomic.Pointer[endpoint]
	reign     atomic.Pointer[reign]
	term      atomic.Uint64
	nudge     chan struct{}
	stop      context.CancelFunc
	done      sync.WaitGroup
	open      socket.Open
	pace      pace
	followers followers
	seals     seals
	// guessing is set once etcd has refused to say who leads.
	guessing atomic.Bool
}

func newRouter(c Config, parted func()) (*router, error) {
	r := &router{config: c, open: socket.Open{Parted: parted}, nudge: make(chan struct{}, 1)}
	for _, u := range c.Endpoints {
		e, err := r.dial(u)
		if err != nil {
			return nil, err
		}
		r.all = append(r.all, e)
	}
	r.chosen.Store(r.all[0])
	r.reign.Store(newReign(0))
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	r.done.Go(func() { r.run(ctx) })
	return r, nil
}

func (r *router) dial(raw string) (*endpoint, error) {
	u, err := url.Parse(raw)
	if err == nil && u.User != nil {
		return nil, errors.New("a catalog's URL must not hold a password: use --catalog-user and TURNTABLE_CATALOG_PASSWORD")
	}
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("catalog address %q must look like https://HOST:PORT", raw)
	}
	security := insecure.NewCredentials()
	if u.Scheme == "https" {
		security = credentials.NewTLS(r.config.TLS)
	}
	dialer := socket.NewDialer(r.config.LocalIP, 0)
	dialer.Control = socket.ResendSoon
	conn, err := grpc.NewClient("passthrough:///"+u.Host, append(append(loginOptions(r.config), r.seals.dialOptions()...),
		grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, err
			}
			return r.open.Add(socket.Counted(conn, r.config.OnSent, r.config.OnReceived)), nil
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: retryPause, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second / 2},
			MinConnectTimeout: redialAfter,
		}),
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	)...)
	if err != nil {
		return nil, fmt.Errorf("catalog %s: %w", raw, err)
	}
	return &endpoint{url: raw, conn: conn, kv: pb.NewKVClient(conn)}, nil
}

func (r *router) current() *endpoint { return r.chosen.Load() }

// reconsider asks for a survey of the members.
func (r *router) reconsider() {
	select {
	case r.nudge <- struct{}{}:
	default:
	}
}

func (r *router) sawTerm(term uint64) {
	if r.term.Load() != term {
		r.term.Store(term)
		r.reconsider()
	}
}

func (r *router) close() {
	r.stop()
	r.done.Wait()
	for _, e := range r.all {
		_ = e.conn.Close()
	}
}

func (r *router) run(ctx context.Context) {
	const mostSurveys = 20 // for one nudge: the leader may simply not be on our list
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.nudge:
		}
		for range mostSurveys {
			found := r.survey(ctx)
			select {
			case <-ctx.Done():
				return
			case <-time.After(surveyPause):
			}
			if found {
				break
			}
		}
	}
}

// sighting is what a survey learns of one member.
type sighting struct {
	term uint64 // 0 if it has no leader, or no vote
	best bool   // it leads, or is as good as the leader for all that we can tell
}

// rank orders members. A deposed leader may not know it yet, so a later term outranks being the leader.
func (s sighting) rank() uint64 {
	if s.best {
		return 2*s.term + 1
	}
	return 2 * s.term
}

func (r *router) sight(ctx context.Context, e *endpoint) (sighting, error) {
	status, err := e.status(ctx, surveyTimeout)
	if onlyForRoot(err) {
		r.guessing.Store(true)
		return e.sightByReading(ctx)
	}
	if err != nil || status.Leader == 0 || status.IsLearner {
		return sighting{}, err
	}
	return sighting{term: status.RaftTerm, best: status.Leader == status.Header.MemberId}, nil
}

// lateAfter is how long a heartbeat may take before a survey looks for a better member. A router that
// can't tell who leads looks sooner, since it may be talking to a slow follower.
func (r *router) lateAfter() time.Duration {
	if r.guessing.Load() {
		return surveyTimeout / 2
	}
	return time.Second / 2 // With the wait for the next heartbeat, that is about when the bundled catalog can have a new leader.
}

// report is one member's answer in a survey.
type report struct {
	from  *endpoint
	first bool
	seen  sighting
	err   error
}

// canvass asks a member until it leads, fails or ctx ends. So an election is seen at once, although the survey still waits for a silent member.
func (r *router) canvass(ctx context.Context, e *endpoint, reports chan<- report, over <-chan struct{}) {
	for first := true; ; first = false {
		seen, err := r.sight(ctx, e)
		if err != nil && !first {
			return
		}
		select {
		case reports <- report{e, first, seen, err}:
		case <-over:
			return
		}
		if err != nil || seen.best {
			return
		}
		select {
		case <-time.After(surveyPause):
		case <-ctx.Done():
			return
		}
	}
}

// crown begins the reign of a leader, unless it has begun.
func (r *router) crown(term uint64) {
	if old := r.reign.Load(); term != old.term {
		if r.reign.Store(newReign(term)); old.term != 0 {
			old.end()
		}
	}
}

// survey asks every member who leads, moves to the best, and reports whether that is the leader.
func (r *router) survey(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	reports, over := make(chan report), make(chan struct{})
	defer close(over)
	for _, e := range r.all {
		go r.canvass(ctx, e, reports, over)
	}
	was := r.current()
	// A member that has just answered keeps the calls until it, a leader or a later term is heard of.
	// A follower that happens to report first must not get them.
	awaited := was.answeredWithin(r.lateAfter())
	var chosen sighting
	best := was
	following := map[*endpoint]uint64{}
	for unheard := len(r.all); unheard > 0; {
		got := <-reports
		e := got.from
		if got.first {
			unheard--
		}
		if got.err == nil {
			e.silent = time.Time{}
			if following[e] = got.seen.term; got.seen.best {
				delete(following, e)
			}
			if got.seen.rank() > chosen.rank() {
				best, chosen = e, got.seen
			}
		} else if e.silent.IsZero() {
			e.silent = time.Now()
		}
		awaited = awaited && e != was
		if !awaited || chosen.best || chosen.term > r.term.Load() {
			r.chosen.Store(best)
		}
		if chosen.best && chosen.term > r.reign.Load().term {
			r.crown(chosen.term)
		}
	}
	r.followers.found(following, chosen)
	for i, e := range r.all {
		// Closing the connection that we have left also ends the calls that hang on it.
		left := e == was && e != r.current()
		onlySlow := e.answeredWithin(r.pace.patience())
		if due := left || time.Since(e.silent) >= redialAfter; due && !e.silent.IsZero() && !onlySlow {
			if fresh, err := r.dial(e.url); err == nil {
				r.all[i] = fresh
				r.chosen.CompareAndSwap(e, fresh)
				_ = e.conn.Close()
			}
		}
	}
	if chosen.best {
		r.crown(chosen.term) // even of an earlier term, since a restored catalog counts anew
	}
	return chosen.best
}
