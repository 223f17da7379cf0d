package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

type showingKey struct{}

// Showing says that what Read, ReadID and the lists of tables and namespaces find with ctx goes to a reader. They then return only after Config.BeforeShowing.
func Showing(ctx context.Context) context.Context { return context.WithValue(ctx, showingKey{}, true) }

// Archiving is Showing for one who copies records into the store. A replay would give a foreseen version another record, so that waits for its own stamp.
func Archiving(ctx context.Context) context.Context {
	return context.WithValue(ctx, showingKey{}, archiving{})
}

type archiving struct{}

// IsArchiving reports whether ctx is from Archiving.
func IsArchiving(ctx context.Context) bool { return ctx.Value(showingKey{}) == archiving{} }

// NotShowing undoes Showing, for a caller that holds back by itself what has no evidence yet.
func NotShowing(ctx context.Context) context.Context {
	return context.WithValue(ctx, showingKey{}, nil)
}

// show takes an answer, and those of its operations that decide what a reader gets.
func (c *Client) show(ctx context.Context, resp *pb.TxnResponse, operations ...int) error {
	var revision int64
	for _, i := range operations {
		revision = max(revision, lastChange(resp, i))
	}
	return c.showChange(ctx, revision)
}

// showTable is show for a table.
func (c *Client) showTable(ctx context.Context, t *tableRead) error {
	if IsArchiving(ctx) {
		return c.showChange(ctx, max(t.rootChanged, t.head().Revision))
	}
	return c.showChange(ctx, t.changed(t.rootChanged))
}

func (c *Client) showChange(ctx context.Context, revision int64) error {
	if c.config.BeforeShowing == nil || ctx.Value(showingKey{}) == nil {
		return nil
	}
	return c.config.BeforeShowing(ctx, revision)
}
