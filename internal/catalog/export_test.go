package catalog

import (
	"context"

	"github.com/turntable-db/turntable/internal/table"
)

// UseTokenPages sets changesPerPage and revocationPages until restore is called.
func UseTokenPages(changes int, revocations uint64) (restore func()) {
	oldChanges, oldRevocations := changesPerPage, revocationPages
	changesPerPage, revocationPages = changes, revocations
	return func() { changesPerPage, revocationPages = oldChanges, oldRevocations }
}

const MaxFormer = maxFormer

// PutView stores any bytes as the view.
func (c *Client) PutView(ctx context.Context, value []byte) error {
	_, err := c.do(ctx, put(viewKey, value))
	return err
}

// BeforeEachCall sets Config.OnCall.
func (c *Client) BeforeEachCall(f func()) { c.config.OnCall = f }

const MaxLanded = maxLanded

// SetHead stands for many swaps.
func (c *Client) SetHead(ctx context.Context, g table.Group, h table.GroupHead) error {
	_, err := c.do(ctx, put(groupKey(g), encodeGroupHead(h)))
	return err
}
