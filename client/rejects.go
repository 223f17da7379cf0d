package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"time"
)

// Reject is a record that was acknowledged, but could not be a row.
type Reject struct {
	Version    uint64    `json:"version"`
	Token      string    `json:"token"` // the name of the sender's
	ReceivedAt time.Time `json:"received_at"`
	Error      string    `json:"error"`
	Record     []byte    `json:"record"` // as it was sent; nil for a Kafka tombstone
}

// Rejects yields a table's rejects, oldest first. q may have After, Limit, and Where on version, token and received_at.
func (c *Client) Rejects(ctx context.Context, table string, q Query) iter.Seq2[Reject, error] {
	return func(yield func(Reject, error) bool) {
		stream, err := c.open(ctx, tablePath(table)+"/rejects", q.values(), accept(NDJSON), &q.Generation)
		if err != nil {
			yield(Reject{}, err)
			return
		}
		defer stream.Close()
		for decoder := json.NewDecoder(stream); ; {
			var r Reject
			err := decoder.Decode(&r)
			if errors.Is(err, io.EOF) || !yield(r, err) || err != nil {
				return
			}
		}
	}
}
