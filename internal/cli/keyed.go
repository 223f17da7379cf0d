package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/table"
)

// A keyed table that has both Kafka's records and other rows refuses its consumers (see read/consume/mixed.go).
// The commands write over HTTP, so they don't add the first of those other rows without the user's word.

var errWouldMix = errors.New("the table has a key and gets only Kafka's records, so after one row from here its consumers would get POLICY_VIOLATION. " +
	"Nothing has been sent. Produce the records through Kafka instead, or give --mix-with-kafka if every consumer's client.id ends with by-offset")

var partitionColumn = table.KafkaSchema[table.KafkaPartition].Name

// firstRow returns the partition of the first row that matches, which is nil unless it came as a Kafka record.
// A token that may not read the table finds none.
func firstRow(ctx context.Context, c *client.Client, t client.Table, q client.Query) (row client.Kafka, found bool, _ error) {
	q.Columns, q.Limit, q.Generation = []string{partitionColumn}, 1, t.Generation
	for line, err := range c.Rows(ctx, t.Name, q) {
		if client.Code(err) == "forbidden" {
			break
		} else if err != nil {
			return row, false, fmt.Errorf("looking for Kafka's records in %s: %w", t.Name, err)
		}
		err = json.Unmarshal(line, &row)
		return row, err == nil, err
	}
	return row, false, nil
}

// checkWouldNotMix refuses a keyed table that shows only Kafka's records. It passes one that is not there yet.
func checkWouldNotMix(ctx context.Context, c *client.Client, name string) error {
	t, err := c.Columns(ctx, name)
	if client.Code(err) == "table_not_found" {
		return nil
	} else if err != nil || len(t.Key) == 0 {
		return err
	}
	// Any one row clears a table that Kafka does not feed. A recent change is the cheapest, since a shown row takes a look at all keys.
	const recent = 32 // versions
	row, found, err := firstRow(ctx, c, t, client.Query{Changes: true, After: t.Version - min(t.Version, recent)})
	if !found { // Or they have been erased, or this token may not read changes.
		row, _, err = firstRow(ctx, c, t, client.Query{})
	}
	if err != nil || row.Partition == nil {
		return err
	}
	return checkIsMixed(ctx, c, t)
}

// checkIsMixed passes a keyed table that Kafka feeds only if it has other rows already.
func checkIsMixed(ctx context.Context, c *client.Client, t client.Table) error {
	if _, isMixed, err := firstRow(ctx, c, t, client.Query{Where: []string{partitionColumn + ".is.null"}}); err != nil || isMixed {
		return err
	}
	return errWouldMix
}
