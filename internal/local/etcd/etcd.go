// Package etcd runs one member of the bundled catalog: an embedded etcd that speaks only
// mutual TLS, and that does not vote with a disk which may have forgotten its promises.
//
// Read rejoin.go and return.go for how a member decides to start; disk.go, inspect.go and witness.go
// for what it knows about its disk; sums.go, audit.go and compare.go for how it finds damage to its
// database; door.go and peers.go for its two ports; padding.go for what bounds its memory; nudge.go
// for what follows a copy from the leader; and handover.go for what a leader does about a slow disk.
package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

// DefaultQuota is the largest that etcd recommends.
const DefaultQuota = 8 << 30

// Config describes one member.
// The switches that are off by default are explained at their flags, in cmd/turntable/catalog.go.
type Config struct {
	Dir string
	// Listen is the HOST:PORT for clients. Members talk to each other on the next port.
	Listen string
	// Members is the HOST:PORT by which each of the 1, 3 or 5 members is reached, in the
	// same order on all: a member is its place in this list, and may change its address.
	// Empty means a catalog of one.
	Members []string
	// Advertise is this member's entry in Members, if that differs from Listen.
	Advertise string
	// Replace sets the disk aside, once the other members have agreed to go on without it.
	Replace bool
	// TrustDisk votes with the disk as it is. If it is old, committed writes can be lost.
	// For an only member it also accepts a database whose log is missing.
	TrustDisk bool
	// Quota is how many bytes the database may take, by default DefaultQuota.
	Quota int64
	Trust *trust.Trust
	Log   *slog.Logger

	keptEntries  uint64        // of the log, if a test wants fewer
	witnessEvery time.Duration // if a test wants another than witnessInterval
	onceItVotes  func() error  // lets a test hold or end a start before the member serves
}

// Member is a running member.
type Member struct {
	cfg   Config
	self  int  // index in cfg.Members
	moved bool // it has another address than at its last start
	disk  *disk
	door  *door
	grpc  *grpc.Server

	closePeerPort func()

	held      holdings
	firstTerm uint64                 // the first in which it saw the others work without it
	unheard   silence                // see abandoned.go
	listed    []*etcdserverpb.Member // the members of the working catalog beside which this one resumes
	auditor   *auditor
	witness   atomic.Pointer[witness]
	syncs     diskTimer
	damage    chan error // what the auditor found
	closing   chan struct{}
	closeOnce sync.Once
	chores    sync.WaitGroup

	mu       sync.Mutex // guards these two against answers given at the door
	standing standing
	etcd     *embed.Etcd
}

// Run runs a member until ctx ends or it fails. One that finds its database damaged starts again,
// and then copies from the others, or fails if there are none.
func Run(ctx context.Context, cfg Config) error {
	var verdict error
	for {
		m, err := start(ctx, cfg, verdict)
		if err == nil {
			verdict, cfg.Replace = nil, false
			err = m.Wait(ctx)
			m.Close()
		}
		switch {
		case ctx.Err() != nil:
			return err
		case errors.Is(err, errDiffers):
			verdict = err
		case errors.Is(err, errAuditFailed): // the start inspects the files at rest, and has the last word
			cfg.Log.Error("this member has stopped serving, to check its disk", "error", err)
		default:
			return err
		}
	}
}

// Start returns once the member has caught up, votes and answers clients. With too few of
// the others up that can take for ever; the log says what it waits for.
func Start(ctx context.Context, cfg Config) (*Member, error) { return start(ctx, cfg, nil) }

func start(ctx context.Context, cfg Config, damage error) (_ *Member, err error) {
	m := &Member{cfg: cfg, damage: make(chan error, 1), closing: make(chan struct{})}
	if err := m.resolve(); err != nil {
		return nil, err
	}
	if m.disk, err = openDisk(cfg.Dir, cfg.Trust); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			m.Close()
		}
	}()
	if m.standing, err = m.firstStanding(damage); err != nil {
		return nil, err
	}
	if m.door, err = openDoor(cfg.Listen, cfg.Trust.ServerTLS(), m.currentStanding, m.tellWitness); err != nil {
		return nil, err
	}
	if err := m.join(ctx); err != nil {
		return nil, err
	}
	if len(m.cfg.Members) > 1 {
		m.keepNudging()
		m.keepQuickLeader()
	}
	if err := m.catchUp(ctx); err != nil {
		return nil, err
	}
	if cfg.onceItVotes != nil {
		if err := cfg.onceItVotes(); err != nil {
			return nil, err
		}
	}
	if err := m.compare(ctx, m.pedigree()); err != nil {
		return nil, err
	}
	if err := m.startAuditor(); err != nil {
		return nil, err
	}
	if err := errors.Join(m.disk.vouch(), m.disk.dropReplaced()); err != nil {
		return nil, err
	}
	m.serve()
	return m, nil
}

// pause waits, and reports whether the member is still open.
func (m *Member) pause(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-m.closing:
		return false
	}
}

// whileOpen returns a context that ends when the member closes.
func (m *Member) whileOpen() context.Context {
	open, cancel := context.WithCancel(context.Background())
	m.chores.Go(func() {
		<-m.closing
		cancel()
	})
	return open
}

func (m *Member) resolve() error {
	c := &m.cfg
	if c.Advertise == "" {
		c.Advertise = c.Listen
	}
	if len(c.Members) == 0 {
		c.Members = []string{c.Advertise}
	}
	if n := len(c.Members); n != 1 && n != 3 && n != 5 {
		return fmt.Errorf("a catalog has 1, 3 or 5 members, not %d", n)
	}
	for _, address := range append([]string{c.Listen}, c.Members...) {
		if _, port, err := net.SplitHostPort(address); err != nil || !isPort(port) {
			return fmt.Errorf("%q is not a HOST:PORT", address)
		}
	}
	if m.self = slices.Index(c.Members, c.Advertise); m.self < 0 {
		return fmt.Errorf("%s is not among --members: say which of them this is with --advertise", c.Advertise)
	}
	if c.Quota < 0 {
		return errors.New("--quota cannot be negative")
	}
	if c.Replace && (len(c.Members) == 1 || c.TrustDisk) {
		return errors.New("--replace needs other members to copy from, and excludes --trust-disk")
	}
	return nil
}

func isPort(s string) bool {
	n, err := strconv.Atoi(s)
	return err == nil && n > 0 && n < 65535
}

func memberName(i int) string { return "catalog-" + strconv.Itoa(i+1) }

// peerURL returns where the member with the given client address talks to the others.
func peerURL(address string) *url.URL {
	host, port, _ := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	return &url.URL{Scheme: "https", Host: net.JoinHostPort(host, strconv.Itoa(n+1))}
}

// peerURLs returns each member's peer URL by its name.
func (m *Member) peerURLs() map[string]string {
	urls := map[string]string{}
	for i, address := range m.cfg.Members {
		urls[memberName(i)] = peerURL(address).String()
	}
	return urls
}

// origin is what etcd needs to know when its directory is empty.
type origin struct {
	existing bool              // join a running catalog, rather than found one
	token    string            // tells a new catalog from any earlier one at these addresses
	peers    map[string]string // peer URLs by name
}

var errNotStarted = errors.New("starting etcd")

// run starts etcd, which from then on votes unless it was added as a learner.
func (m *Member) run(from origin) error {
	c := embed.NewConfig()
	c.Name, c.Dir = memberName(m.self), m.cfg.Dir
	c.ListenPeerUrls = nil // see peers.go
	c.AdvertisePeerUrls = []url.URL{*peerURL(m.cfg.Advertise)}
	c.ListenClientUrls = nil // the door serves clients
	c.AdvertiseClientUrls = []url.URL{{Scheme: "https", Host: m.cfg.Advertise}}
	c.EnableGRPCGateway = false
	c.PeerTLSInfo = m.disk.peerTLS()
	c.TlsMinVersion = "TLS1.3"

	var peers []string
	for name, u := range from.peers {
		peers = append(peers, name+"="+u)
	}
	c.InitialCluster, c.InitialClusterToken = strings.Join(peers, ","), from.token
	if from.existing {
		c.ClusterState = embed.ClusterStateFlagExisting
	}

	// A lost leader costs 0.75 to 1.5 s, and it takes 15 missed heartbeats in a row.
	c.TickMs, c.ElectionMs = 50, 750
	if len(m.cfg.Members) == 1 {
		c.TickMs, c.ElectionMs = 20, 100 // only shortens the start: there is no one to lose to
	}
	// At 15,000 transactions a second etcd's defaults would snapshot every 0.7 s, and send
	// the whole database to a follower that is a third of a second behind.
	c.SnapshotCount, c.SnapshotCatchUpEntries = 50_000, cmp.Or(m.cfg.keptEntries, 50_000)
	c.QuotaBackendBytes = cmp.Or(m.cfg.Quota, DefaultQuota)
	// Nodes compact at every epoch. This is for when they don't.
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, "2m"
	c.WarningApplyDuration, c.WarningUnaryRequestDuration = time.Second, 2*time.Second
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(m.etcdLog())

	peerPort, err := listenForPeers(peerURL(m.cfg.Listen).Host, c.PeerTLSInfo, m.tellWitness)
	if err != nil {
		return fmt.Errorf("starting etcd: %w", err)
	}
	e, err := embed.StartEtcd(c)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotStarted, errors.Join(err, peerPort.Close()))
	}
	if len(m.cfg.Members) > 1 {
		m.keepWitness()
	}
	m.closePeerPort = servePeers(peerPort, e)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.etcd, m.standing.Running = e, true
	return nil
}

// etcdLog is sampled: a dead member or a slow disk makes etcd warn thousands of times a second.
func (m *Member) etcdLog() *zap.Logger {
	if !m.cfg.Log.Enabled(context.Background(), slog.LevelWarn) {
		return zap.NewNop()
	}
	encoding := zap.NewProductionEncoderConfig()
	encoding.TimeKey, encoding.EncodeTime = "time", zapcore.RFC3339NanoTimeEncoder
	core := zapcore.NewCore(zapcore.NewJSONEncoder(encoding), zapcore.Lock(os.Stderr), zap.WarnLevel)
	return zap.New(zapcore.NewSamplerWithOptions(withoutFalseAlarms{core}, 5*time.Second, 3, 0))
}

// withoutFalseAlarms drops etcd's warnings about a port and a login that are not in use here.
type withoutFalseAlarms struct{ zapcore.Core }

func (c withoutFalseAlarms) Check(e zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if strings.HasPrefix(e.Message, "Running http and grpc server on single port") || strings.HasPrefix(e.Message, "simple token") {
		return checked
	}
	return c.Core.Check(e, checked)
}

// catchUp returns once this member votes, and has applied all that was committed before.
func (m *Member) catchUp(ctx context.Context) error {
	s := m.etcd.Server
	select {
	case <-s.ReadyNotify():
	case <-s.StopNotify():
		return m.stopped()
	case <-ctx.Done():
		return ctx.Err()
	}
	complain := complainer(m.cfg.Log)
	for {
		err := m.tryCatchUp(ctx)
		if err == nil && !s.IsLearner() {
			return nil
		}
		complain("this member is catching up", "error", err)
		select {
		case <-time.After(pollInterval):
		case <-s.StopNotify():
			return m.stopped()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (m *Member) tryCatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	s := m.etcd.Server
	err := s.LinearizableReadNotify(ctx)
	switch {
	case err != nil:
	case s.IsLearner():
		// The seal comes first, since the others may count on this log before the member hears of its vote.
		if m.disk.seal() != filled {
			err = m.disk.setSeal(filled)
		}
		if err == nil {
			_, err = s.PromoteMember(ctx, uint64(s.MemberID()))
		}
	case m.moved:
		// A later learner replays the log, and must end up with the new address too.
		_, err = s.UpdateMember(ctx, membership.Member{
			ID: s.MemberID(), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL(m.cfg.Advertise).String()}},
		})
	}
	return err
}

// complainer returns a function that warns at most every five seconds, and not in the first five.
func complainer(log *slog.Logger) func(message string, args ...any) {
	last := time.Now()
	return func(message string, args ...any) {
		if time.Since(last) > 5*time.Second {
			last = time.Now()
			log.Warn(message, args...)
		}
	}
}

// serve gives gRPC a listener of its own. etcd's usual port also serves HTTP, and for that
// runs gRPC through net/http, at a far higher cost for each call.
func (m *Member) serve() {
	m.grpc = v3rpc.Server(m.etcd.Server, nil, m.auditor.screenCall,
		grpc.ChainUnaryInterceptor(m.keepPadding().count, m.outliveCompaction), grpc.ChainStreamInterceptor(m.auditor.screenStream),
		grpc.NumStreamWorkers(256), // their stacks have grown already
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: time.Minute}),
		// Fixed windows, because gRPC otherwise measures the link with a ping for almost every call.
		grpc.StaticStreamWindowSize(4<<20), grpc.StaticConnWindowSize(16<<20))
	m.door.admitting.Store(true)
	go m.grpc.Serve(m.door) //nolint:errcheck // it ends only when Close closes the door
	m.mu.Lock()
	m.standing.Serving = true
	m.mu.Unlock()
	m.cfg.Log.Info("the catalog member is serving", "name", memberName(m.self), "listen", m.cfg.Listen)
}

// Wait returns nil when ctx ends, or the reason why the member stopped by itself.
func (m *Member) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-m.etcd.Server.StopNotify():
		return m.stopped()
	case err := <-m.damage:
		select {
		case <-m.etcd.Server.StoppingNotify():
			return m.stopped() // the database was closed, not damaged
		default:
		}
		return fmt.Errorf("%w: %w", errAuditFailed, err)
	case err := <-m.etcd.Err():
		return fmt.Errorf("etcd: %w", err)
	}
}

// stopped handles etcd's ending by itself, which it does when it learns that it was removed.
func (m *Member) stopped() error {
	return errors.Join(m.disk.distrust(),
		errors.New("this member was removed from the catalog; unless it was replaced, start it again and it will rejoin"))
}

// Close stops the member. A leader first hands over to another.
func (m *Member) Close() {
	if m.door != nil {
		m.door.Close()
	}
	if m.grpc != nil {
		m.grpc.Stop()
	}
	m.closeOnce.Do(func() { close(m.closing) })
	m.chores.Wait()
	if m.etcd != nil {
		// etcd would wait 6.5 s for a successor that is itself being stopped.
		impatience := time.AfterFunc(500*time.Millisecond, m.etcd.Server.HardStop)
		m.etcd.Close()
		impatience.Stop()
		m.closePeerPort()
		if w := m.witness.Load(); w != nil {
			w.close()
		}
	}
	m.disk.close()
}
