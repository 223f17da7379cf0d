package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"syscall"
	"time"
)

// A node is left before TryTimeout if it does not even answer /readyz while another node does. Racing these questions,
// and not the requests themselves, means that a slow store or a burst never makes a client send its rows twice.
//
// Nodes fall silent a zone at a time. So after any silence the client keeps to the nodes that it has heard from since,
// and asks the others in the background as their turns come.

const (
	// firstQuiet is how long an attempt runs before the first question, and between two. It doubles for each node that a call has left.
	firstQuiet = 750 * time.Millisecond
	// questionGap is how long a question gets before one more node is asked.
	questionGap = 200 * time.Millisecond
)

var errOutrun = errors.New("no answer, although another node answers")

// isOutrun asks n, and then one node after another. n is outrun once one of them is ready, and n has had twice as long as
// if that one had been asked first. So the silent nodes that were asked in between do not add to the wait twice.
func (c *Client) isOutrun(ctx context.Context, n *node) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if c.askIfReady(ctx, n).alive {
			cancel()
		}
	}()
	began, others, ready := time.Now(), rand.Perm(len(c.nodes)), make(chan time.Duration, len(c.nodes))
	for ticks := time.Tick(questionGap); ; {
		select {
		case <-ctx.Done():
			return false
		case <-ticks:
			if len(others) > 0 && c.nodes[others[0]] == n {
				others = others[1:]
			}
			if len(others) > 0 {
				go func(other *node) {
					if asked := time.Now(); c.askIfReady(ctx, other).status == http.StatusOK {
						ready <- time.Since(asked)
					}
				}(c.nodes[others[0]])
				others = others[1:]
			}
		case took := <-ready:
			select {
			case <-ctx.Done():
				return false
			case <-time.After(max(2*(questionGap+took)-time.Since(began), took)):
				c.mu.Lock()
				defer c.mu.Unlock()
				c.silentSince = began
				return true
			}
		}
	}
}

// askIfReady notes any answer.
func (c *Client) askIfReady(ctx context.Context, n *node) reply {
	got := c.question(ctx, n.url+"/readyz", nil)
	if got.status != 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		n.heard = time.Now()
	}
	return got
}

// reply is how a question ended.
type reply struct {
	status int // 0 if there was no answer
	header http.Header
	alive  bool // something came from the node's machine
}

// question sends a GET that needs no token.
func (c *Client) question(ctx context.Context, url string, header http.Header) reply {
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return reply{}
	}
	question.Header = header
	response, err := c.config.HTTPClient.Do(question)
	if err != nil {
		return reply{alive: ctx.Err() == nil && isFromPeer(err)}
	}
	_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // so that the connection can be used again
	_ = response.Body.Close()
	return reply{status: response.StatusCode, header: response.Header, alive: true}
}

// isFromPeer reports whether the other end refused or ended a connection. A node that drains does that, and still finishes
// its requests. The network's other errors, such as an unreachable host or a name that is gone, are silence.
func isFromPeer(err error) bool {
	_, ofNetwork := errors.AsType[*net.OpError](err)
	return !ofNetwork || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// doubts reports whether n has not been heard since the last silence of any node, and then has it asked. c.mu must be held.
func (c *Client) doubts(n *node, now time.Time) bool {
	if !n.heard.Before(c.silentSince) {
		return false
	}
	if now.Sub(n.asked) >= silentRest {
		n.asked = now
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), silentRest)
			defer cancel()
			c.askIfReady(ctx, n)
		}()
	}
	return true
}
