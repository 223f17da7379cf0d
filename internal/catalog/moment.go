package catalog

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

type momentKey struct{}

var errNoPlainRead = errors.New("only a read without conditions can be made as of an earlier moment")

// AsOfNow returns a context with which reads find the catalog as it is now, however many calls they take. It is not for reads by name.
// The catalog keeps that state for at least CompactEvery, and they then fail with an error for which MomentHasPassed holds.
func (c *Client) AsOfNow(ctx context.Context) (context.Context, error) {
	resp, err := c.do(ctx, get(epochKey))
	if err != nil {
		return nil, err
	}
	return context.WithValue(ctx, momentKey{}, resp.Header.Revision), nil
}

// MomentHasPassed reports whether a read has failed because the catalog no longer has the state that AsOfNow found.
func MomentHasPassed(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCCompacted) || errors.Is(err, errOvertaken)
}

// sendAsOf sends a read that is answered as it would have been at a revision.
func sendAsOf(revision int64, req *pb.TxnRequest, send func(*pb.TxnRequest) (*pb.TxnResponse, error)) (*pb.TxnResponse, error) {
	if len(req.Compare) > 0 { // etcd compares with the present.
		return nil, errNoPlainRead
	}
	req = proto.CloneOf(req)
	for _, operation := range req.Success {
		read := operation.GetRequestRange()
		if read == nil {
			return nil, errNoPlainRead
		}
		read.Revision = cmp.Or(read.Revision, revision)
	}
	resp, err := send(req)
	if err == nil {
		resp.Header.Revision = revision // at which the caller reads further pages
	}
	return resp, err
}
