package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	// partings counts how often every connection has ended, and reassured is that count at the last Reassure.
	partings, reassured uint64
}

// DoubtAfter makes calls fail once the catalog has not answered for so long or every connection has ended, until Reassure.
// The channel tells of each such time.
func (c *Client) DoubtAfter(silence time.Duration) <-chan struct{} {
	c.contact.mu.Lock()
	defer c.contact.mu.Unlock()
	c.contact.silence, c.contact.last, c.contact.doubts = silence, time.Now(), make(chan struct{}, 1)
	if c.contact.partings != c.contact.reassured {
		c.contact.doubt()
	}
	return c.contact.doubts
}

// Reassure ends the doubt, unless ctx is from InOneLife and that life is over.
func (c *Client) Reassure(ctx context.Context) error {
	k := &c.contact
	k.mu.Lock()
	defer k.mu.Unlock()
	if l, ok := ctx.Value(lifeKey{}).(life); ok && l.partings != k.partings {
		return errInDoubt
	}
	k.inDoubt, k.last, k.reassured = false, time.Now(), k.partings
	return nil
}

// life is a time in which the catalog has not restarted, since a node has stayed connected to it.
type life struct {
	contact  *contact
	partings uint64
}

type lifeKey struct{}

// InOneLife keeps a node's calls with ctx from reaching a catalog that restarts after now, however long the node pauses.
func (c *Client) InOneLife(ctx context.Context) context.Context {
	if !c.config.Held || ctx.Value(lifeKey{}) != nil {
		return ctx
	}
	c.contact.mu.Lock()
	defer c.contact.mu.Unlock()
	return context.WithValue(ctx, lifeKey{}, life{&c.contact, c.contact.partings})
}

// lifeOptions passes a life off as credentials, since gRPC asks for those only when it has chosen the call's connection.
func lifeOptions(ctx context.Context) []grpc.CallOption {
	if l, ok := ctx.Value(lifeKey{}).(life); ok {
		return []grpc.CallOption{grpc.PerRPCCredentials(l)}
	}
	return nil
}

func (l life) RequireTransportSecurity() bool { return false }

func (l life) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	l.contact.mu.Lock()
	defer l.contact.mu.Unlock()
	if l.partings != l.contact.partings {
		return nil, status.Error(codes.Unavailable, "every connection to it has ended")
	}
	return nil, nil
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
	if k.partings++; k.silence != 0 {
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
