package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// An attempt that the client has given up on may still arrive, at any later time. So every request
// that changes something says what it was meant for, and the cluster refuses it once that has passed:
//
//   - Each carries the newest epoch that the client has heard of, which bounds how late it can land.
//   - One that is about a table carries that table's generation.
//   - One that is about a name, which may have no table or token yet, carries the catalog's revision.
//     So does an alteration, since a later request may be answered without ending the generation.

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

// hear takes the headers of any answer.
func (c *Client) hear(header http.Header) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A node that is cut off tells an old epoch, which would get the next attempt refused.
	epoch, _ := strconv.ParseUint(header.Get(epochHeader), 10, 63)
	c.heard, c.epoch, c.told = time.Now(), max(c.epoch, epoch), cmp.Or(epoch, c.told)
}

// stamp adds the epoch to an attempt that changes something.
func (c *Client) stamp(attempt *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch != 0 && attempt.Method != http.MethodGet && attempt.Method != http.MethodOptions {
		attempt.Header.Set(epochHeader, strconv.FormatUint(c.epoch, 10))
	}
}

// generationToWrite returns a table's generation. It is empty if a proxy does not pass the question on.
//
// One that was kept may have been over before the call began. Its table may then know a name that the caller chose from an earlier
// call, which after a lost answer can't be told from this one. So a kept one serves only the names that the client makes up.
func (c *Client) generationToWrite(ctx context.Context, table string, callersName bool) (string, error) {
	c.mu.Lock()
	last, kept := c.generations[table]
	kept = kept && elapsed(c.heard) < quietFor
	c.mu.Unlock()
	if kept && !callersName {
		return last, nil
	}
	var t Table
	err := c.do(ctx, &request{method: http.MethodOptions, path: tablePath(table) + "/rows", header: http.Header{"Prefer": {"return=minimal"}}, into: &t})
	if err != nil && !unsupported(err) {
		return "", err
	}
	if t.Generation != "" {
		c.mu.Lock()
		defer c.mu.Unlock()
		if len(c.generations) >= maxGenerations {
			clear(c.generations)
		}
		c.generations[table] = t.Generation
	}
	return t.Generation, nil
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
	began := time.Now()
	for range c.restarts {
		r := &request{method: method, path: path, header: http.Header{}, into: &out}
		if err = c.startChange(ctx, began, r, in); Code(err) != "overtaken" || r.mayLand {
			return out, err
		}
	}
	return out, errKeptChanging
}

// startChange is doFromNow for a call that starts anew when it is overtaken. An attempt that fails can overtake the next,
// so once the call's time is up it ends with that failure.
func (c *Client) startChange(ctx context.Context, began time.Time, r *request, in any) error {
	err := c.doFromNow(ctx, r, in)
	if took := elapsed(began); Code(err) == "overtaken" && r.setback != nil && took > c.config.RetryFor {
		return changeOutcome(fmt.Errorf("gave up after %v: %w", took.Round(time.Millisecond), r.setback), r.mayLand)
	}
	return err
}

// doFromNow sends a change with the catalog's present revision.
func (c *Client) doFromNow(ctx context.Context, r *request, in any) error {
	now := &request{method: http.MethodGet, path: "/v1/cluster", header: http.Header{}, into: new(struct{})}
	err := c.do(ctx, now)
	if err == nil {
		if revision := now.answered.Get(revisionHeader); revision != "" {
			r.header.Set(revisionHeader, revision)
		}
		err = c.doJSON(ctx, r, in)
	}
	return changeOutcome(err, r.mayLand)
}

// ErrChangeUnknown is in the error of a change to a table, a topic or a token that the client gave up on, and that may yet land.
// To settle it, make the call again, or one that asks for what you want instead.
var ErrChangeUnknown = errors.New("the outcome is unknown, and the change may still land")

// changeOutcome marks a failure as unknown if an attempt may land, and no node has judged the change since.
func changeOutcome(err error, mayLand bool) error {
	if err == nil || !mayLand {
		return err
	}
	refusal, _ := errors.AsType[*Error](err)
	if Code(err) == "" || passing(err) || refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden {
		return fmt.Errorf("%w: %w", ErrChangeUnknown, err)
	}
	return err
}
