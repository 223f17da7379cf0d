package peercache

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// An owner that takes longer than patience to answer, or refuses, is avoided for a while.
	patience     = 50 * time.Millisecond
	longPatience = 250 * time.Millisecond // see Patiently
	avoidFor     = time.Second
	avoidedBytes = 128 // about what it takes to remember that

	// The store may take a request for each write. So a fetch of manyWrites or more outwaits an owner that is only busy, as all
	// are while a backlog drains. Otherwise that moment would bring thousands of requests, which keep the backlog from draining.
	manyWrites, patienceForMany = 8, time.Second

	// An owner's heartbeats and commits queue behind what it serves. So it serves so many
	// bytes a second, and a request counts as some.
	serveRate   = 64 << 20
	requestCost = 16 << 10

	maxRequestWrites = 4096
)

// tooSlow names an owner that has not answered within some time.
type tooSlow struct {
	owner    table.Incarnation
	patience time.Duration
}

type patientKey struct{}

// Patiently returns a context with which Fetch waits longer for the owner. It is for reads that
// many nodes make of every write. If those turned to the store whenever the cluster was a little
// slow, they would send it several requests for each write, and slow it further.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

func isCopy(rows []byte, w *table.Write) bool {
	return len(rows) > 0 && int64(len(rows)) == w.File.Length && table.Checksum(rows) == w.File.Checksum
}

// Fetch fills what it can of the nil elements of data with the rows of the same elements of
// writes, from this node's memory and then from the owner's, in at most one exchange of up to
// 2 MiB. The bytes have been checked, and must not be changed.
func (c *Cache) Fetch(ctx context.Context, id table.ID, writes []*table.Write, data [][]byte) {
	request := &pb.CacheMessage_Request{Id: rand.Uint64(), Table: uint64(id)}
	var gaps []int
	for i, w := range writes {
		if data[i] == nil && w.File.Length <= MaxCopyBytes && len(gaps) < maxRequestWrites {
			gaps = append(gaps, i)
			request.Origins, request.Serials = append(request.Origins, uint64(w.Attempt.Origin)), append(request.Serials, w.Attempt.Serial)
		}
	}
	// fill leaves in the request only what is still missing.
	fill := func(found [][]byte) {
		left := 0
		for n, i := range gaps {
			if n < len(found) && isCopy(found[n], writes[i]) {
				data[i] = found[n]
				continue
			}
			gaps[left], request.Origins[left], request.Serials[left] = i, request.Origins[n], request.Serials[n]
			left++
		}
		gaps, request.Origins, request.Serials = gaps[:left], request.Origins[:left], request.Serials[:left]
	}
	if fill(c.copies.get(id, request.Origins, request.Serials)); len(gaps) > 0 {
		fill(c.ask(ctx, request))
	}
}

// ask returns the owner's answer, or nil.
func (c *Cache) ask(ctx context.Context, request *pb.CacheMessage_Request) (found [][]byte) {
	view, self, _ := c.config.Standing()
	if view == nil || len(view.Members) == 0 {
		return nil
	}
	owner := placement.Owner(view, table.ID(request.Table), c.Hot()...)
	key := tooSlow{owner.Incarnation, patience}
	if len(request.Serials) >= manyWrites {
		key.patience = patienceForMany
	} else if ctx.Value(patientKey{}) != nil {
		key.patience = longPatience
	}
	if until, _ := c.avoided.Get(key); owner.Incarnation == self || time.Now().Before(until) {
		return nil
	}
	answer := make(chan [][]byte, 1)
	c.requests.Store(request.Id, answer)
	defer c.requests.Delete(request.Id)
	c.config.Send(owner.Address, &pb.CacheMessage{Kind: &pb.CacheMessage_Request_{Request: request}})
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(key.patience):
	case found = <-answer:
	}
	if found == nil {
		c.avoided.Add(key, time.Now().Add(avoidFor), avoidedBytes)
	}
	return found
}

func (c *Cache) serve(to string, request *pb.CacheMessage_Request) {
	answer := &pb.CacheMessage_Answer{Id: request.Id}
	found, size := c.copies.get(table.ID(request.Table), request.Origins, request.Serials), 0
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
	c.config.Send(to, &pb.CacheMessage{Kind: &pb.CacheMessage_Answer_{Answer: answer}})
}
