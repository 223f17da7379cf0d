package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// generationsAtOnce bounds the tables that one bundle asks about together.
const generationsAtOnce = 16

// bundle is the writes that a Writer sends with one POST /v1/writes. A write leaves it when it gets a final answer, and the rest are sent again.
type bundle struct {
	client *Client
	bytes  int
	writes []*Pending
	// anew has those that are to be sent to their table's next generation.
	anew []*Pending
	// unfinished is what the last answer has made of the writes that it left.
	unfinished *Error
}

// canShare reports whether a write means the same in a bundle as alone. Above all, none of its rows may pass for the start of another write.
func canShare(out *outgoing) bool {
	w := &out.write
	plain := cmp.Or(w.Format, NDJSON) == NDJSON && !w.Divert && len(w.Body) <= bundleBytes
	return plain && bytes.HasSuffix(w.Body, []byte("\n")) && !bytes.Contains(w.Body, []byte(`_turntable_write"`))
}

// send ends every write.
func (b *bundle) send(ctx context.Context) {
	for range b.client.restarts {
		if b.tie(ctx); len(b.writes) > 0 {
			b.post(ctx)
		}
		if b.writes, b.anew = b.anew, nil; len(b.writes) == 0 {
			return
		}
	}
	for _, p := range b.writes {
		p.end(Receipt{}, errKeptChanging)
	}
}

// tie gives each write its generation. All were taken before it asks, so they can share the answers.
func (b *bundle) tie(ctx context.Context) {
	callersName := map[string]bool{}
	for _, p := range b.writes {
		if p.write.Generation == "" {
			callersName[p.table] = callersName[p.table] || p.callersName
		}
	}
	generations, places := map[string]func() (string, error){}, make(chan struct{}, generationsAtOnce)
	// Without this, each few tables would take RetryFor in turn while the cluster is down.
	ctx, cancel := context.WithTimeout(ctx, b.client.config.RetryFor+b.client.config.TryTimeout)
	defer cancel()
	for table, callers := range callersName {
		ask := sync.OnceValues(func() (string, error) {
			places <- struct{}{}
			defer func() { <-places }()
			return b.client.generationToWrite(ctx, table, callers)
		})
		generations[table] = ask
		go ask() //nolint:errcheck // its writes get the same answer below
	}
	b.writes = slices.DeleteFunc(b.writes, func(p *Pending) bool {
		p.mayLand = false
		err := p.tie(generations[p.table])
		if err != nil {
			b.client.forgetGeneration(p.table)
			p.end(Receipt{}, err)
		}
		return err != nil
	})
}

func (b *bundle) post(ctx context.Context) {
	r := &request{method: http.MethodPost, path: "/v1/writes", header: http.Header{"Content-Type": {string(NDJSON)}}, body: b.body(), into: b}
	if slices.ContainsFunc(b.writes, func(p *Pending) bool { return p.write.Resendable }) {
		r.header.Set(resendableHeader, "true")
	}
	err := b.client.do(ctx, r)
	for _, p := range b.writes {
		if p.mayLand = p.mayLand || r.mayLand; b.unfinished != nil && errors.Is(err, b.unfinished) {
			b.conclude(p, Receipt{}, fmt.Errorf("gave up: %w", p.err))
		} else {
			b.conclude(p, Receipt{}, err)
		}
	}
}

func (b *bundle) conclude(p *Pending, receipt Receipt, err error) {
	if again, err := b.client.judge(&p.outgoing, &receipt, err, p.mayLand); again {
		b.anew = append(b.anew, p)
	} else {
		p.end(receipt, err)
	}
}

func (b *bundle) body() []byte {
	type heading struct {
		Table      string `json:"table"`
		Key        string `json:"key,omitempty"`
		Producer   string `json:"producer,omitempty"`
		Series     string `json:"series,omitempty"`
		Sequence   uint64 `json:"sequence,omitempty"`
		Generation string `json:"generation,omitempty"`
	}
	body := make([]byte, 0, b.bytes)
	for _, p := range b.writes {
		w := &p.write
		line, _ := json.Marshal(heading{p.table, w.Key, w.Producer, w.Series, w.Sequence, w.Generation}) // only strings and a number
		body = fmt.Appendf(body, "{\"_turntable_write\":%s}\n", line)
		body = append(body, w.Body...)
	}
	return body
}

// take reads the 200 to an attempt at r. If some writes are worth another attempt, it leaves those in r and fails.
func (b *bundle) take(r *request, answer io.Reader) (retryAfter time.Duration, _ error) {
	lines := make([]struct {
		Receipt
		Error
		RetryAfter json.Number `json:"retry_after"`
	}, len(b.writes))
	decoder := json.NewDecoder(io.LimitReader(answer, maxAnswer))
	for i := range lines {
		if err := decoder.Decode(&lines[i]); err != nil || lines[i].Status == 0 {
			return 0, fmt.Errorf("the answer lacks a write's line: %w", cmp.Or(err, io.ErrUnexpectedEOF))
		}
	}
	if decoder.More() {
		return 0, errors.New("the answer has more lines than the request had writes")
	}
	var left []*Pending
	for i, p := range b.writes {
		refusal := new(lines[i].Error)
		p.mayLand = p.mayLand || r.mayLand || refusal.Status != http.StatusOK && !neverLands(refusal)
		switch {
		case refusal.Status == http.StatusOK:
			b.conclude(p, lines[i].Receipt, nil)
		case passing(refusal):
			p.err, left, retryAfter = refusal, append(left, p), max(retryAfter, parseRetryAfter(lines[i].RetryAfter.String()))
			if len(left) == 1 || refusal.Code == quotaExceeded { // A quota's wait must not pass for the node's.
				b.unfinished = &Error{Status: refusal.Status, Code: refusal.Code, Outcome: "not_written"} // Each write has noted its own outcome.
			}
		default:
			b.conclude(p, Receipt{}, refusal)
		}
	}
	if b.writes = left; len(left) == 0 {
		return 0, nil
	}
	r.body = b.body()
	return retryAfter, b.unfinished
}
