package kafka

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/read/consume"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/door"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// What a slow or a strange client may cost.
const (
	// idleWait is a Kafka broker's, a minute longer than Java's producer keeps an idle connection.
	idleWait = 10 * time.Minute

	// strangerBytes is all that a connection may send before its token.
	strangerBytes = 16 << 10
	// maxOtherRequest bounds a request that has no bound of its own, since kmsg's structs are far larger than their bytes.
	maxOtherRequest = 128 << 10

	// A connection may have so many requests and batches unanswered, or one request with more. Then it is no longer read.
	maxOpenRequests = 64
	maxOpenBatches  = 8192
)

var (
	errMalformed   = errors.New("the request is malformed, or of a kind or version that was not offered")
	errNotSignedIn = errors.New("the client must first sign in by SASL/PLAIN with a token as its password, or by OAUTHBEARER")
	errLongRequest = errors.New("the request is too long")
	errPanicked    = errors.New("a request has panicked")
)

// conn is one client's connection. One goroutine reads its requests and starts their writes. While any
// are unanswered, another answers them in order.
type conn struct {
	*Server
	ctx  context.Context
	wire *door.Conn
	// incarnation is the one that the node had when the client connected.
	incarnation table.Incarnation
	// serial and signedIn tell a commit that comes late. See group.Call.
	serial   uint64
	signedIn time.Time
	// session is nil until the client has signed in. Only the reading goroutine sets it, and from then on watch checks its token.
	session atomic.Pointer[session]
	watch   door.Watch
	// client is set once, before the first batch is read. See kept.go.
	client clientKey

	// Only the reading goroutine uses these.
	sasl        saslState
	mechanism   string
	anonymous   int64 // bytes that it has sent without a token
	owner       owner
	parted      time.Time // see parting.go
	unserved    time.Time // see consume.Fetch
	streams     map[streamKey]*stream
	keptStreams int              // the last time that some were forgotten
	turnedAway  []uint32         // see contested.go
	reserved    map[numbers]bool // see reserved.go
	noStarts    failedStarts     // see watermarks.go
	silent      bool             // The request that is being started has acks=0.

	// See joins.go. Only the reading goroutine uses asksVersions and follows.
	habits
	asksVersions, follows bool
	dismissed             atomic.Bool
	// owedLeaders says that a batch with an id was told that this node does not lead, since the last Metadata request.
	owedLeaders atomic.Bool
	// byOffset says that the client's id ends with byOffsetSuffix.
	byOffset atomic.Bool

	ordering sync.Mutex // see batch
	commits  openCommits
	splits   splits
	patience *time.Timer // Only the answering goroutine uses it.

	mu        sync.Mutex
	replies   []*reply // the first is being answered
	answering sync.WaitGroup
	room      *semaphore.Weighted
	share     share
}

// reply is the answer to one request, which may still wait for its batches.
type reply struct {
	correlation int32
	response    kmsg.Response
	weight      int64
	items       int64

	// later, if set, waits for the response. See groups.go.
	later func() kmsg.Response

	fetch *consume.Fetch // may be nil

	// For Produce.
	batches     []*batch
	deadline    time.Time
	silent      bool // acks=0
	contestable bool // see contested.go
}

func (s *Server) newConn(wire *door.Conn) *conn {
	return &conn{
		Server: s, ctx: wire.Context(), wire: wire, incarnation: s.Writes.Status().Self,
		streams: map[streamKey]*stream{}, room: semaphore.NewWeighted(maxOpenBatches),
	}
}

// on returns the context for work that is charged to the connection's token, and to a table if it is about one.
func (c *conn) on(table string) context.Context {
	return limit.WithRequest(c.ctx, limit.Client{Token: c.token(), Table: table}, nil)
}

// close does not block. Writes that have begun go on.
func (c *conn) close() { c.wire.Abort() }

func (c *conn) serve() {
	c.connections.Add(1)
	defer c.connections.Add(-1)
	defer c.wire.Close()
	defer c.releaseShare()
	defer c.unfollow()
	defer c.letAllGo()
	// The handshake's deadline also bounds the signing in.
	err := c.wire.Handshake("")
	// This goroutine only waits for requests, as that of an HTTP connection does.
	read := func() {
		err = errPanicked
		c.contain(func() { err = c.next() })
	}
	c.contain(func() {
		for err == nil {
			if err = c.rest(); err == nil {
				c.stacks.Run(read)
			}
		}
	})
	if errors.Is(err, errLongRequest) { // Its client is told nothing, and tries for ever.
		c.readWarnings.Do(func() { c.Log.Warn("closing a Kafka connection", "client", c.wire.RemoteAddr(), "reason", err) })
	} else if !errors.Is(err, io.EOF) && c.ctx.Err() == nil {
		c.Log.Debug("closing a Kafka connection", "client", c.wire.RemoteAddr(), "reason", err)
	}
	c.remembered.Add(-int64(len(c.streams)))
	c.answering.Wait()
	if c.dismissed.Load() {
		c.linger()
	}
	if c.token() != "" {
		c.Watchlist.Remove(&c.watch)
	}
}

// contain lets a panic in work end the connection, and not the node. What a request leaves half done
// belongs to its connection alone, and writes that have begun go on as if the client had hung up.
func (c *conn) contain(work func()) {
	defer func() {
		if cause := recover(); cause != nil {
			c.Log.Error("a Kafka connection panicked", "client", c.wire.RemoteAddr(), "cause", cause, "stack", string(debug.Stack()))
			c.close()
		}
	}()
	work()
}

// rest waits until another request may have begun.
func (c *conn) rest() error {
	if c.token() != "" {
		c.wire.Unused()
		// Setting a deadline fails only on a closed connection, which the next read reports.
		_ = c.wire.SetReadDeadline(time.Now().Add(idleWait))
	}
	if c.follow(); c.dismissed.Load() {
		return errDismissed
	}
	c.wire.Rest()
	return nil
}

// next reads one request, and starts on its answer.
func (c *conn) next() error {
	if err := c.wire.Await(); err != nil {
		return err
	}
	var prefix [4]byte
	if _, err := io.ReadFull(c.wire.In, prefix[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint32(prefix[:]))
	if c.token() == "" {
		c.anonymous += int64(len(prefix)) + size
	}
	switch {
	case c.anonymous > strangerBytes:
		return errNotSignedIn
	case size > 2*c.MaxBody+maxOtherRequest: // Up to here, a batch that is too large is told so.
		return errLongRequest
	case c.token() != "":
		_ = c.wire.SetReadDeadline(time.Now().Add(door.RequestWait + time.Duration(size/admission.SlowestRate)*time.Second))
	}
	var upload *limit.Hold
	if size > admission.SmallBody {
		upload = c.newHold()
		defer func() { _ = c.charge(upload, 0) }() // which cannot fail
	}
	frame, err := c.readFrame(upload, size)
	if err != nil {
		return err
	}
	if c.hasExpired() {
		c.dismiss()
		return auth.ErrExpired
	}
	return c.handle(frame)
}

// readFrame reads in growing steps, so the memory that a client holds is in proportion to what it
// has really sent. A request that gets no room cannot be answered, so its client must connect again.
func (c *conn) readFrame(upload *limit.Hold, size int64) (frame []byte, err error) {
	for int64(len(frame)) < size {
		if len(frame) == cap(frame) {
			room := min(max(4*int64(cap(frame)), admission.SmallBody), size)
			if room > admission.SmallBody {
				if err := c.charge(upload, room); err != nil {
					return nil, err
				}
			}
			frame = append(make([]byte, 0, room), frame...)
		}
		end := min(len(frame)+admission.SlowestRate, cap(frame))
		if _, err := io.ReadFull(c.wire.In, frame[len(frame):end]); err != nil {
			return nil, err
		}
		frame = frame[:end]
		if upload != nil {
			upload.Request.WaitsSince(time.Now())
		}
	}
	return frame, nil
}

// reserve waits until the connection has room for a reply, which must then be passed to queue.
func (c *conn) reserve(correlation int32, batches int) (*reply, error) {
	r := &reply{correlation: correlation, weight: int64(max(batches, maxOpenBatches/maxOpenRequests))}
	return r, c.room.Acquire(c.ctx, r.weight)
}

// queue has r sent after the earlier replies.
func (c *conn) queue(r *reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replies = append(c.replies, r)
	if len(c.replies) == 1 {
		c.answering.Go(func() { c.contain(func() { c.answer(r) }) })
	}
}

// dequeue drops the first reply, and returns the next if there is one.
func (c *conn) dequeue() *reply {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.replies = slices.Delete(c.replies, 0, 1)
	if len(c.replies) == 0 {
		return nil
	}
	return c.replies[0]
}

// answer sends the replies in order, until none is left. After a failure it only gives back their room.
func (c *conn) answer(r *reply) {
	var failure *kerr.Error
	for ; r != nil; r = c.dequeue() {
		if r.later != nil {
			r.response = r.later()
		}
		if len(r.batches) > 0 {
			c.await(r.batches[0], r.deadline)
		}
		c.stacks.Run(func() { failure = c.deliver(r) })
	}
	// Told to ask who leads, the producer would hear the same address, and stay on this connection for
	// as long as the node refuses. Only a new connection lets a load balancer choose another node.
	if c.Proxied && failure == kerr.NotLeaderForPartition {
		c.close()
	}
}

// deliver is the rest of answer's work on one reply. It returns what settle does.
func (c *conn) deliver(r *reply) *kerr.Error {
	failure := c.settle(r)
	if failure == kerr.NotLeaderForPartition && c.idempotent.Load() {
		c.owedLeaders.Store(true)
	}
	if failure == kerr.NotLeaderForPartition && c.kafkaPython.Load() && c.Writes.Ready() != nil && !c.isInOutage() {
		c.dismiss() // It would stay on this connection, whatever it hears of the leaders. See onefetch.go.
	}
	if r.silent && failure != nil || !r.silent && c.send(r) != nil {
		c.close() // which is how a broker tells a producer that asked for no answers
	}
	if c.letGo(r); r.fetch != nil {
		c.Logs.Sent(r.fetch)
	}
	c.room.Release(r.weight)
	return failure
}

// send takes a reply with no response for an empty frame.
func (c *conn) send(r *reply) error {
	frame := make([]byte, 4, 256+r.fetch.AnswerBytes())
	if r.response != nil {
		frame = r.response.AppendTo(binary.BigEndian.AppendUint32(frame, uint32(r.correlation)))
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
	_ = c.wire.SetWriteDeadline(time.Now().Add(door.RequestWait))
	_, err := c.wire.Write(frame)
	return err
}
