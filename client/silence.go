package client

import (
	"context"
	"maps"
	"net/http"
	"time"
)

// Silence alone does not show that a node has failed: a selective read may find nothing for minutes, a followed
// table may get no rows, and a large body may be on a slow link. So the client asks a silent node for /healthz,
// and gives it up only if that gets no answer either. The silence and the question together take TryTimeout.
//
// Behind a load balancer another node may get the question. So it names the process that is waited for, if that is
// known, and the answer says whether the cluster has evicted that one.

const processHeader, evictedHeader = "Turntable-Process", "Turntable-Evicted"

// word is what came of one question.
type word struct {
	at   time.Time
	runs bool
}

// watch calls fail if the process at n stops answering before stop is called.
func (c *Client) watch(ctx context.Context, n *node, process string, fail func()) (stop func()) {
	quiet := c.config.TryTimeout / 3
	return checkEvery(ctx, quiet, func(ctx context.Context) bool { return c.answers(ctx, n, process, quiet) }, fail)
}

// checkEvery calls fail once holds is false, unless stop is called first.
func checkEvery(ctx context.Context, quiet time.Duration, holds func(context.Context) bool, fail func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(quiet, func() {
		for holds(ctx) {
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

// answers reports whether the process at n is running. All who wait for one process share the answers.
func (c *Client) answers(ctx context.Context, n *node, process string, quiet time.Duration) bool {
	n.asking.Lock()
	defer n.asking.Unlock()
	maps.DeleteFunc(n.said, func(_ string, w word) bool { return time.Since(w.at) >= quiet/2 })
	if w, ok := n.said[process]; ok {
		return w.runs
	}
	// A question that is left half-way would tell the others nothing.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*quiet)
	defer cancel()
	header := http.Header{}
	if process != "" {
		header.Set(processHeader, process)
	}
	var got reply
	for ctx.Err() == nil {
		if got = c.question(ctx, n.url+"/healthz", header); got.alive {
			break
		}
		select { // A node that is unreachable gets as long as a silent one.
		case <-time.After(questionGap):
		case <-ctx.Done():
		}
	}
	w := word{at: time.Now(), runs: got.alive && got.header.Get(evictedHeader) != "true"}
	if n.said == nil {
		n.said = map[string]word{}
	}
	n.said[process] = w
	return w.runs
}
