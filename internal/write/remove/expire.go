package remove

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

var errNoRule = errors.New("the table has no retention rule")

// Expire removes the rows and the rejects that are too old at the time now by a table's retention rule, and
// returns whether there were any. It makes no version otherwise.
func (r *Remover) Expire(ctx context.Context, tableName string, now time.Time) (bool, error) {
	rows, rowsErr := r.expire(ctx, tableName, table.OfRows, now)
	rejects, rejectsErr := r.expire(ctx, tableName, table.OfRejects, now)
	return rows || rejects, cmp.Or(rowsErr, rejectsErr)
}

func (r *Remover) expire(ctx context.Context, tableName string, content table.Content, now time.Time) (expired bool, err error) {
	for {
		removal := table.Removal{Due: now.UnixMicro(), Recoverable: true}
		found, err := r.Scanner.Find(ctx, tableName, "", content, func(root *table.Root) ([]string, error) {
			i := root.Schema.Field(root.Retention.Field)
			if content == table.OfRejects {
				i = table.RejectReceivedAt
			}
			removal.Rule = root.Retention
			if removal.Rule.IsZero() || i < 0 {
				return nil, errNoRule
			}
			return []string{root.Schema[i].Name + ".lt." + root.Retention.OlderThan(root.Schema[i].Type.Primitive, now)}, nil
		})
		if errors.Is(err, errNoRule) || err == nil && found.Rows.IsEmpty() {
			return expired, nil
		}
		t := r.tombstonesFor(found, table.Expire)
		if t != nil && found.Rows.Len() > scan.MaxKeyValues {
			found.Rows, found.Partial = found.Rows.Within(0, found.Rows.At(scan.MaxKeyValues)), true
		}
		if err == nil && content == table.OfRows && r.Expiring != nil {
			removal.Expired, err = r.Expiring(ctx, tableName, &found)
		}
		if err != nil {
			return expired, err
		}
		_, err = r.commit(ctx, tableName, found, nil, t, commit.Entry{
			Write: table.Write{Digest: removalDigest}, Change: table.Change{Kind: table.Expire, Removal: &removal}, SearchedBelow: found.NextRow,
		})
		expired = expired || err == nil
		if err != nil || !found.Partial {
			return expired, err
		}
	}
}
