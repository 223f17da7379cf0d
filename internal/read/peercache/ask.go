package peercache

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A peer that takes longer than patience to answer, or refuses, is avoided for a while.
	patience     = 50 * time.Millisecond
	longPatience = 250 * time.Millisecond // see Patiently
	avoidFor     = time.Second
	avoidedBytes = 128 // about what it takes to remember that

	// The store may take a request for each write. So a fetch of manyWrites or more outwaits an owner that is only busy, as all
	// are while a backlog drains. Otherwise that moment would bring thousands of requests, which keep the backlog from draining.
	manyWrites, patienceForMany = 8, time.Second

	// A node's writes share its cores and its connections with what it serves. So it serves so many
	// bytes a second for each core, and a request counts as some.
	servedByCore, leastCores = 32 << 20, 2
	requestCost              = 16 << 10
)

// tooSlow names a peer that has not answered within some time.
type tooSlow struct {
	peer     table.Incarnation
	patience time.Duration
}

type patientKey struct{}

// Patiently returns a context with which Fetch waits longer for the owner. It is for reads that
// many nodes make of every write. If those turned to the store whenever the cluster was a little
// slow, they would send it several requests for each write, and slow it further.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

func isPatient(ctx context.Context) bool { return ctx.Value(patientKey{}) != nil }

// patienceOf returns how long a fetch of so many writes waits for the owner.
func patienceOf(ctx context.Context, writes int) time.Duration {
	switch {
	case writes >= manyWrites:
		return patienceForMany
	case isPatient(ctx):
		return longPatience
	}
	return patience
}

func await(ctx context.Context, patience time.Duration, flights map[chan struct{}]bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for landed := range flights {
		select {
		case <-ctx.Done():
		case <-landed:
		}
	}
}

// lateCopyWaits are the pauses after which a patient fetch asks again for what the owner lacked. A write may land before
// its origin has sent the copies, since the uploader tells the holder itself. Together they take about as long as a GET.
var lateCopyWaits = []time.Duration{2 * time.Millisecond, 8 * time.Millisecond, 30 * time.Millisecond}

func (c *Cache) askPeers(ctx context.Context, w *wanted) {
	answered := c.askOnce(ctx, w)
	for _, pause := range lateCopyWaits {
		if len(w.gaps) == 0 || !answered || !isPatient(ctx) || ctx.Err() != nil {
			return
		}
		time.Sleep(pause)
		w.take(c.find(w.table, w.origins, w.serials), nil)
		answered = c.askOnce(ctx, w)
	}
}

// askOnce reports whether the owner has said what it has, or is this node.
func (c *Cache) askOnce(ctx context.Context, w *wanted) bool {
	view, self, _ := c.config.Standing()
	if len(w.gaps) == 0 || view == nil || len(view.Members) == 0 {
		return false
	}
	owner := c.Hot().Owner(view, w.table)
	if relay, ok := c.relayFor(view, self, w.table, owner); ok {
		c.ask(ctx, relay, min(patienceOf(ctx, len(w.gaps)), relayPatience), w)
	}
	return owner.Incarnation == self || c.ask(ctx, owner, patienceOf(ctx, len(w.gaps)), w)
}

// ask gives w what one exchange with a peer brings, and reports whether the peer has answered.
func (c *Cache) ask(ctx context.Context, peer member.Member, patience time.Duration, w *wanted) bool {
	key := tooSlow{peer.Incarnation, patience}
	if until, _ := c.avoided.Get(key); len(w.gaps) == 0 || ctx.Err() != nil || time.Now().Before(until) {
		return false
	}
	request := &pb.CacheMessage_Request{Id: rand.Uint64(), Table: uint64(w.table), Origins: w.origins, Serials: w.serials}
	answer := make(chan [][]byte, 1)
	c.requests.Store(request.Id, answer)
	defer c.requests.Delete(request.Id)
	c.send(peer.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Request_{Request: request}})
	var found [][]byte
	select {
	case <-ctx.Done():
		return false
	case <-time.After(patience):
	case found = <-answer:
	}
	if found == nil {
		c.avoided.Add(key, time.Now().Add(avoidFor), avoidedBytes)
	}
	w.take(found, &c.recent)
	return found != nil
}

func (c *Cache) serve(to string, request *pb.CacheMessage_Request) {
	answer := &pb.CacheMessage_Answer{Id: request.Id}
	found, size := c.find(table.ID(request.Table), request.Origins, request.Serials), 0
	for i := range found {
		if size >= messageBytes {
			found = found[:i]
			break
		}
		size += len(found[i])
	}
	if c.allowance.AllowN(time.Now(), requestCost+size) {
		answer.Rows = found
	}
	c.send(to, &pb.CacheMessage{Kind: &pb.CacheMessage_Answer_{Answer: answer}})
}
