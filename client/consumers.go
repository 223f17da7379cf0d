package client

import (
	"context"
	"net/http"
)

// ConsumerGroup is a group of Kafka consumers.
type ConsumerGroup struct {
	Name string `json:"name"`
	// State is Empty, PreparingRebalance, CompletingRebalance or Stable.
	State      string             `json:"state"`
	Generation int32              `json:"generation"`
	Members    []Consumer         `json:"members"`
	Positions  []ConsumerPosition `json:"positions"`
	// LagRows is the sum of its positions' lags.
	LagRows int64 `json:"lag_rows"`
}

// Consumer is a member of a group.
type Consumer struct {
	ID         string             `json:"id"`
	InstanceID string             `json:"instance_id,omitempty"`
	ClientID   string             `json:"client_id"`
	Host       string             `json:"host"`
	Partitions map[string][]int32 `json:"partitions"` // by topic
}

// ConsumerPosition is an offset that a group has committed.
type ConsumerPosition struct {
	Topic     string `json:"topic"`
	Table     string `json:"table,omitempty"` // that the topic leads to, if any
	Partition int32  `json:"partition"`
	Offset    int64  `json:"offset"`
	// LagRows counts the partition's rows from Offset on. It is nil if the topic no longer leads to a table.
	LagRows *int64 `json:"lag_rows,omitempty"`
}

// Consumers lists the groups whose topics the token may read.
func (c *Client) Consumers(ctx context.Context) ([]ConsumerGroup, error) {
	list, err := call[struct{ Groups []ConsumerGroup }](ctx, c, http.MethodGet, "/v1/consumers", nil)
	return list.Groups, err
}
