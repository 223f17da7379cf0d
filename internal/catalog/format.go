package catalog

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// The view holds the cluster's format, but a node that is no member still reads tables, creates
// them and tends the catalog, and so do the commands. To keep an old build from all of that, each
// format that the cluster has reached also has a key, which is put together with the view. Every
// transaction is made on condition that the key of the first format that this build lacks is absent.

func formatReachedKey(f table.Format) string { return formatReachedPrefix + string(number(uint64(f))) }

// putFormatsReached leaves out FormatTagged, the first.
func putFormatsReached(reached table.Format) (puts []*pb.RequestOp) {
	for f := table.FormatTagged + 1; f <= reached; f++ {
		puts = append(puts, put(formatReachedKey(f), nil))
	}
	return puts
}

// CheckColumns refuses columns that some node of the cluster may not understand yet.
func (c *Client) CheckColumns(ctx context.Context, columns table.Schema) error {
	return c.RequireFormat(ctx, columns.Format(), "these columns")
}

// RequireFormat refuses some things unless the cluster has reached the format that they need.
func (c *Client) RequireFormat(ctx context.Context, needed table.Format, things string) error {
	if needed <= table.OldestFormat {
		return nil
	}
	resp, err := c.do(ctx, get(formatReachedKey(needed)))
	if err == nil && len(found(resp, 0)) == 0 {
		return table.Invalidf("%s need the cluster to be at format %d: upgrade every node, and run turntable finish-upgrade", things, needed)
	}
	return err
}

var (
	unknownFormat       = table.NewestFormat() + 1
	unknownFormatAbsent = is(formatReachedKey(unknownFormat), nil)
	getUnknownFormat    = get(formatReachedKey(unknownFormat))
)

// ifFormatKnown returns req with that condition. Its Failure branch must change nothing of a cluster's.
func ifFormatKnown(req *pb.TxnRequest) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: append(slices.Clip(req.Compare), unknownFormatAbsent),
		Success: req.Success,
		Failure: append(slices.Clip(req.Failure), getUnknownFormat),
	}
}

// sawFormat takes the answer to such a transaction, and bars the client if the condition failed.
func (c *Client) sawFormat(resp *pb.TxnResponse) error {
	if resp.Succeeded || len(found(resp, len(resp.Responses)-1)) == 0 {
		return nil
	}
	why := unknownFormat.Check("the cluster")
	c.barriers.rewound.CompareAndSwap(nil, &why)
	return c.Barred()
}
