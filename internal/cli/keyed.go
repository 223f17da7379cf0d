package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/table"
)

// A keyed table that has both Kafka's records and other rows refuses its consumers (see read/consume/mixed.go).
// The commands write over HTTP, so they don't add the first of those other rows without the user's word.

var errWouldMix = errors.New("the table has a key and gets only Kafka's records, so after one row from here its consumers would get POLICY_VIOLATION. " +
	"Nothing has been sent. Produce the records through Kafka instead, or give --mix-with-kafka if every consumer's client.id ends with by-offset")

// hasRow reports whether a table shows a row that came as a Kafka record, or one that did not.
// A token that may not read the table finds none.
func hasRow(ctx context.Context, c *client.Client, t client.Table, fromKafka bool) (bool, error) {
	partition := table.KafkaSchema[table.KafkaPartition].Name
	where := partition + ".is.null"
	if fromKafka {
		where = partition + ".is_not.null"
	}
	for _, err := range c.Rows(ctx, t.Name, client.Query{Where: []string{where}, Columns: []string{partition}, Limit: 1}) {
		if client.Code(err) == "forbidden" {
			break
		}
		if err != nil {
			return false, fmt.Errorf("looking for Kafka's records in %s: %w", t.Name, err)
		}
		return true, nil
	}
	return false, nil
}

// checkWouldNotMix refuses a keyed table that shows only Kafka's records. It passes one that is not there, or that the token may not see.
func checkWouldNotMix(ctx context.Context, c *client.Client, name string) error {
	t, err := c.Table(ctx, name)
	if code := client.Code(err); code == "table_not_found" || code == "forbidden" {
		return nil
	} else if err != nil || len(t.Key) == 0 {
		return err
	}
	if byKafka, err := hasRow(ctx, c, t, true); err != nil || !byKafka {
		return err
	}
	return checkIsMixed(ctx, c, t)
}

// checkIsMixed passes a keyed table that Kafka feeds only if it has other rows already.
func checkIsMixed(ctx context.Context, c *client.Client, t client.Table) error {
	if isMixed, err := hasRow(ctx, c, t, false); err != nil || isMixed {
		return err
	}
	return errWouldMix
}
