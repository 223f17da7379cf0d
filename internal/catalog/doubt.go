package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A revision that falls is not the only sign of an old catalog, and not a sure one: a restored etcd may have had its
// revision raised, and a node that was frozen or cut off never saw the revisions that were lost. So every transaction
// also requires the last marker that the client knows to have been recorded. A client that has been out of touch
// may not know the last, and sends nothing more until the catalog has been compared with the store. Nor does one that has
// lost every connection to it, however briefly: a catalog cannot be put back without stopping all its members.

var errInDoubt = fmt.Errorf("%w: the catalog did not answer for a while, and has yet to be compared with the store", table.ErrUnavailable)

// ExpectMarker bars the client as soon as the catalog names an earlier marker than this one, or none. Their keys sort by age.
func (c *Client) ExpectMarker(key string) { c.marker.Store(&key) }

// ifMarkerKept returns req with that condition. The marker is read last in its Failure branch.
func ifMarkerKept(req *pb.TxnRequest, marker *string) *pb.TxnRequest {
	if marker == nil {
		return req
	}
	return &pb.TxnRequest{
		// etcd has no "at least", but a key is greater than its own beginning.
		Compare: append(slices.Clip(req.Compare), compare(markerKey, pb.Compare_GREATER, []byte(*marker)[:len(*marker)-1])),
		Success: req.Success,
		Failure: append(slices.Clip(req.Failure), get(markerKey)),
	}
}

// sawMarker takes the answer to such a transaction, whose Failure branch had so many operations of its own.
func (c *Client) sawMarker(resp *pb.TxnResponse, own int, marker *string) error {
	if marker == nil || resp.Succeeded || string(valueOf(resp, own)) >= *marker {
		return nil
	}
	c.Bar(fmt.Errorf("%w: it no longer names the marker %s", ErrRewound, *marker))
	return c.Barred()
}

// contact is when the catalog last answered.
type contact struct {
	mu      sync.Mutex
	silence time.Duration // zero if any will do
	last    time.Time
	inDoubt bool
	doubts  chan struct{}
}

// DoubtAfter makes calls fail once the catalog has not answered for so long or every connection has ended, until Reassure.
// The channel tells of each such time.
func (c *Client) DoubtAfter(silence time.Duration) <-chan struct{} {
	c.contact.mu.Lock()
	defer c.contact.mu.Unlock()
	c.contact.silence, c.contact.last, c.contact.doubts = silence, time.Now(), make(chan struct{}, 1)
	return c.contact.doubts
}

// Reassure ends the doubt.
func (c *Client) Reassure() {
	c.contact.mu.Lock()
	defer c.contact.mu.Unlock()
	c.contact.inDoubt, c.contact.last = false, time.Now()
}

func (k *contact) doubting() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.inDoubt
}

// part notes that the last connection has ended.
func (k *contact) part() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.silence != 0 {
		k.doubt()
	}
}

func (k *contact) doubt() {
	k.inDoubt = true
	select {
	case k.doubts <- struct{}{}:
	default:
	}
}

// check fails while there is doubt, unless ctx is from EvenIfHeld.
func (k *contact) check(ctx context.Context, answered bool) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.silence != 0 && !k.inDoubt && time.Since(k.last) > k.silence {
		k.doubt()
	}
	if answered {
		k.last = time.Now()
	}
	if k.inDoubt && ctx.Value(evenIfHeldKey{}) == nil {
		return errInDoubt
	}
	return nil
}
