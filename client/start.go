package client

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// An attempt that the client has given up on may still arrive, at any later time. So every request
// that changes something says what it was meant for, and the cluster refuses it once that has passed:
//
//   - Each carries the newest epoch that the client has heard of, which bounds how late it can land.
//   - One that is about a table carries that table's generation.
//   - One that is about a name, which may have no table or token yet, carries the catalog's revision.

const epochHeader, revisionHeader = "Turntable-Epoch", "Turntable-Revision"

const (
	// After quietFor without an answer, a write first asks for its table's generation again, and so learns the epoch.
	quietFor = 2 * time.Minute
	// maxGenerations bounds the tables whose generations are kept.
	maxGenerations = 4096
	// A call starts anew when what it was meant for has changed: quickRestarts times at once, and then after pauses.
	quickRestarts = 16
	restartPause  = 10 * time.Millisecond
)

// errKeptChanging ends a call that has run out of restarts. It is no conflict: the same call may be made again.
var errKeptChanging = &Error{
	Status: http.StatusServiceUnavailable, Code: "unavailable", Outcome: "not_written",
	Detail: "other changes came first at every attempt, and this one was not made; try again",
}

// restarts yields each time that a call may start, until RetryFor has passed.
func (c *Client) restarts(yield func() bool) {
	for n, began := 0, time.Now(); yield(); n++ {
		if n >= quickRestarts {
			if elapsed(began) > c.config.RetryFor {
				return
			}
			time.Sleep(restartPause)
		}
	}
}

// tie is the generation that a write is sent to. One that was kept may have been over before the call began, and its
// table may know the write's name from an earlier call. It does if that landed in version seen or before.
type tie struct {
	generation string
	seen       uint64 // the newest version in the receipts from before the call
}

// seenMark comes before seen in a Write's Generation.
const seenMark = "@"

func (t tie) String() string {
	if t.seen == 0 {
		return t.generation
	}
	return t.generation + seenMark + strconv.FormatUint(t.seen, 10)
}

func parseTie(text string) tie {
	generation, version, _ := strings.Cut(text, seenMark)
	seen, _ := strconv.ParseUint(version, 10, 64) // which is 0 if there is none
	return tie{generation, seen}
}

// hear takes the headers of any answer.
func (c *Client) hear(header http.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A node that is cut off tells an old epoch, which would get the next attempt refused.
	epoch, _ := strconv.ParseUint(header.Get(epochHeader), 10, 63)
	c.heard, c.epoch = time.Now(), max(c.epoch, epoch)
}

// stamp adds the epoch to an attempt that changes something.
func (c *Client) stamp(attempt *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch != 0 && attempt.Method != http.MethodGet && attempt.Method != http.MethodOptions {
		attempt.Header.Set(epochHeader, strconv.FormatUint(c.epoch, 10))
	}
}

// generationToWrite returns a table's generation, and whether the cluster was asked for it just now. It is empty
// if the node is of an older release, or a proxy does not pass the question on.
func (c *Client) generationToWrite(ctx context.Context, table string) (_ tie, fresh bool, err error) {
	c.mu.Lock()
	last, kept := c.generations[table]
	kept = kept && elapsed(c.heard) < quietFor
	c.mu.Unlock()
	if kept {
		return last, false, nil
	}
	t, err := c.Columns(ctx, table)
	if err != nil && !unsupported(err) {
		return tie{}, false, err
	}
	if t.Generation != "" {
		c.mu.Lock()
		defer c.mu.Unlock()
		if len(c.generations) >= maxGenerations {
			clear(c.generations)
		}
		if c.generations[table].generation != t.Generation {
			c.generations[table] = tie{generation: t.Generation}
		}
	}
	return tie{generation: t.Generation}, true, nil
}

// noteLanding takes the version in the receipt of a write that was sent to a generation.
func (c *Client) noteLanding(table, generation string, version uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last, kept := c.generations[table]; kept && last.generation == generation {
		c.generations[table] = tie{generation, max(last.seen, version)}
	}
}

func (c *Client) forgetGeneration(table string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.generations, table)
}

func unsupported(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && (refusal.Status == http.StatusMethodNotAllowed || refusal.Status == http.StatusNotImplemented)
}

// callOnName is call for a request that is about a name. If the name has changed hands after an attempt
// that may have landed, the error's Code is overtaken.
func callOnName[Out any](ctx context.Context, c *Client, method, path string, in any) (out Out, err error) {
	for range c.restarts {
		now := &request{method: http.MethodGet, path: "/v1/cluster", header: http.Header{}, into: new(struct{})}
		if err := c.do(ctx, now); err != nil {
			return out, err
		}
		r := &request{method: method, path: path, header: http.Header{}, into: &out}
		if revision := now.answered.Get(revisionHeader); revision != "" {
			r.header.Set(revisionHeader, revision)
		}
		if err = c.doJSON(ctx, r, in); Code(err) != "overtaken" || r.mayLand {
			return out, err
		}
	}
	return out, errKeptChanging
}
