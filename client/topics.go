package client

import (
	"context"
	"net/http"
	"net/url"
)

// Topic leads Kafka producers to a table. A table's own name needs none.
type Topic struct {
	Name  string `json:"name"`
	Table string `json:"table"`
	// Evolve lets records create the table, and add and widen its columns. Off because any token that may append can then
	// change the table. Set it if the producers' schemas are to decide the columns (journal/r5-topics.md).
	Evolve bool `json:"evolve"`
	// Envelope is "debezium" if the records are its change events, for a table that has a key.
	Envelope string `json:"envelope,omitempty"`
	// SourceTable is the table that those events come from, as TABLE or SCHEMA.TABLE, if the topic's name does not end with it.
	SourceTable string `json:"source_table,omitempty"`
	// Keys is how the records' keys name a keyed table's rows, for tombstones: "object", "text", "json", "binary", "framed" or "none".
	Keys string `json:"keys,omitempty"`
	// Only a topic that Kafka's tools have made has Partitions, and the Config that is not at its defaults. Those tools change them.
	Partitions int32             `json:"partitions,omitempty"`
	Config     map[string]string `json:"config,omitempty"`
}

func topicPath(name string) string { return "/v1/topics/" + url.PathEscape(name) }

// SetTopic defines a topic, or changes it.
func (c *Client) SetTopic(ctx context.Context, t Topic) (Topic, error) {
	return callOnName[Topic](ctx, c, http.MethodPut, topicPath(t.Name), t)
}

// Topic returns one that SetTopic has defined.
func (c *Client) Topic(ctx context.Context, name string) (Topic, error) {
	return call[Topic](ctx, c, http.MethodGet, topicPath(name), nil)
}

// Topics lists them.
func (c *Client) Topics(ctx context.Context) ([]Topic, error) {
	list, err := call[struct{ Topics []Topic }](ctx, c, http.MethodGet, "/v1/topics", nil)
	return list.Topics, err
}

// DeleteTopic leaves the topic's table and rows. If an answer is lost on the way, it fails with topic_not_found.
func (c *Client) DeleteTopic(ctx context.Context, name string) error {
	_, err := callOnName[struct{}](ctx, c, http.MethodDelete, topicPath(name), nil)
	return err
}
