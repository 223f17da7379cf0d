package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A restore may give versions, field ids and names to other things than they had. So nothing that a node
// remembers from before it may be used afterwards: not a table's columns, and not a half-made checkpoint.
// A restore cannot see a node that is frozen or cut off, so the catalog itself turns such a node away.
//
// Each restore writes a new value under restoreKey, before anything else. A node notes the value when it first
// reads the catalog's state, and makes every transaction on condition that it is still there.

// restoreKey holds the epoch of the last restore, and then random bytes. It is absent before the first.
const restoreKey = Prefix + "restore"

var (
	// ErrReplaced means that a node remembers what the catalog no longer has, through no fault of the catalog's. The node must start afresh.
	ErrReplaced = errors.New("the catalog is not the one that this node knew")
	// ErrRestored is ErrReplaced because of a restore.
	ErrRestored = fmt.Errorf("%w: it has been restored since this node started", ErrReplaced)
)

// Restored is closed once a node's client has failed with ErrReplaced. All its calls fail from then on.
func (c *Client) Restored() <-chan struct{} { return c.restored }

// GiveWay closes Restored. It is for a node that has refused a catalog with which the others have gone on.
func (c *Client) GiveWay() { _ = c.startAfresh(errForgotten) }

func (c *Client) startAfresh(why error) error {
	c.Bar(why)
	c.closeRestored()
	return c.Barred()
}

// noteRestore takes the value of restoreKey in a catalog that belongs to a cluster.
func (c *Client) noteRestore(value []byte) {
	if c.config.Held {
		c.lastRestore.CompareAndSwap(nil, &value)
	}
}

// ifNotRestored returns req on condition that restoreKey still has the value known, unless none is known yet.
func ifNotRestored(req *pb.TxnRequest, known *[]byte) *pb.TxnRequest {
	if known == nil {
		return req
	}
	return &pb.TxnRequest{
		Compare: append(slices.Clip(req.Compare), is(restoreKey, *known)),
		Success: req.Success,
		Failure: append(slices.Clip(req.Failure), get(restoreKey)),
	}
}

// sawRestore takes the answer to such a transaction, and bars the client if the condition failed.
// own is how many operations req's own Failure branch has.
func (c *Client) sawRestore(resp *pb.TxnResponse, own int, known *[]byte) error {
	if known == nil || resp.Succeeded {
		return nil
	}
	switch order := bytes.Compare(valueOf(resp, own), *known); {
	case order == 0:
		return nil
	case order < 0:
		c.Bar(fmt.Errorf("%w: it is from before the last restore", ErrRewound))
	default:
		return c.startAfresh(ErrRestored)
	}
	return c.Barred()
}
