package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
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
		c.isReady(ctx, n) // Any answer will do, even a refused connection: a node that drains still finishes its requests.
		cancel()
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
					if asked := time.Now(); c.isReady(ctx, other) {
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

// isReady asks a node, and notes any answer.
func (c *Client) isReady(ctx context.Context, n *node) bool {
	status, _ := c.question(ctx, n.url+"/readyz", nil)
	if status == 0 {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	n.heard = time.Now()
	return status == http.StatusOK
}

// question returns the status and the headers of a GET that needs no token. The status is 0 if there is no answer.
func (c *Client) question(ctx context.Context, url string, header http.Header) (int, http.Header) {
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil
	}
	question.Header = header
	response, err := c.config.HTTPClient.Do(question)
	if err != nil {
		return 0, nil
	}
	_, _ = io.CopyN(io.Discard, response.Body, 1<<10) // so that the connection can be used again
	_ = response.Body.Close()
	return response.StatusCode, response.Header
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
			c.isReady(ctx, n)
		}()
	}
	return true
}
