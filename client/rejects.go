package client

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"slices"
	"time"
)

// Reject is a record that was acknowledged, but could not be a row.
type Reject struct {
	Version    uint64    `json:"version"`
	Token      string    `json:"token"` // the name of the sender's
	ReceivedAt time.Time `json:"received_at"`
	Error      string    `json:"error"`
	Record     []byte    `json:"record"` // as it was sent; nil for a Kafka tombstone
	Kafka
}

// Kafka is what a Kafka record had besides its value. It is filled only if Query.Columns names KafkaColumns,
// and is zero for what came in any other way. Embed it in the struct that rows are decoded into.
type Kafka struct {
	Key       []byte        `json:"_turntable_key,omitzero"`
	Headers   []KafkaHeader `json:"_turntable_headers,omitzero"`
	Timestamp time.Time     `json:"_turntable_timestamp,omitzero"`
	Partition *int32        `json:"_turntable_partition,omitzero"`
}

// KafkaHeader is one of a record's headers. Its Value may be nil.
type KafkaHeader struct {
	Key   string `json:"key"`
	Value []byte `json:"value"`
}

// KafkaColumns returns the given columns, followed by those of [Kafka].
func KafkaColumns(columns ...string) []string {
	return append(slices.Clip(columns), "_turntable_key", "_turntable_headers", "_turntable_timestamp", "_turntable_partition")
}

// Rejects yields a table's rejects, oldest first. q may have After, Limit, Columns, and Where on version, token and received_at.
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
