package client

import (
	"context"
	"io"
	"net/http"
	"time"
)

// Silence alone does not show that a node has failed: a selective read may find nothing for minutes, a followed
// table may get no rows, and a large body may be on a slow link. So the client asks a silent node for /healthz,
// and gives it up only if that gets no answer either. The silence and the question together take TryTimeout.

// watch calls fail if n stops answering before stop is called.
func (c *Client) watch(ctx context.Context, n *node, fail func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	quiet := c.config.TryTimeout / 3
	timer := time.AfterFunc(quiet, func() {
		for c.answers(ctx, n, quiet) {
			select {
			case <-time.After(quiet):
			case <-ctx.Done():
				return
			}
		}
		if ctx.Err() == nil {
			fail()
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// answers reports whether n is running. All who wait for one node share its answers.
func (c *Client) answers(ctx context.Context, n *node, quiet time.Duration) bool {
	n.asking.Lock()
	defer n.asking.Unlock()
	if time.Since(n.asked) < quiet/2 {
		return !n.silent
	}
	// A question that is left half-way would tell the others nothing.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*quiet)
	defer cancel()
	if question, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/healthz", nil); err == nil {
		if response, err := c.config.HTTPClient.Do(question); err == nil {
			_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // so that the connection can be used again
			_ = response.Body.Close()
		}
	}
	// A refused connection is an answer too: a node that drains takes no new ones, but finishes its reads.
	n.asked, n.silent = time.Now(), ctx.Err() != nil
	return !n.silent
}
