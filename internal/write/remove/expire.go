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
	var hasUnfit bool
	rows, rowsErr := r.expire(ctx, tableName, table.OfRows, now, func(root *table.Root) []string {
		hasUnfit = root.ExpiresUnfit()
		return olderThan(root, root.Schema.Field(root.Retention.Field), now)
	})
	rejects, rejectsErr := r.expire(ctx, tableName, table.OfRejects, now, func(root *table.Root) []string {
		return olderThan(root, table.RejectReceivedAt, now)
	})
	if !hasUnfit {
		return rows || rejects, cmp.Or(rowsErr, rejectsErr)
	}
	unfit, unfitErr := r.expire(ctx, tableName, table.OfRows, now, func(root *table.Root) []string {
		if !root.ExpiresUnfit() {
			return nil
		}
		return append(olderThan(root, root.Schema.Index(table.ArrivedColumn), now), table.ErrorColumn+".is_not.null")
	})
	return rows || rejects || unfit, cmp.Or(rowsErr, rejectsErr, unfitErr)
}

// olderThan returns the condition by which a column's values are too old, or nil if there is no rule or no such column.
func olderThan(root *table.Root, column int, now time.Time) []string {
	if root.Retention.IsZero() || column < 0 {
		return nil
	}
	c := root.Schema[column]
	return []string{c.Name + ".lt." + root.Retention.OlderThan(c.Type.Primitive, now)}
}

// expire removes what meets the conditions that tooOld returns, unless those are nil.
func (r *Remover) expire(ctx context.Context, tableName string, content table.Content, now time.Time, tooOld func(*table.Root) []string) (expired bool, err error) {
	for {
		removal := table.Removal{Due: now.UnixMicro(), Recoverable: true}
		found, err := r.Scanner.Find(ctx, tableName, "", content, func(root *table.Root) ([]string, error) {
			removal.Rule = root.Retention
			if where := tooOld(root); where != nil {
				return where, nil
			}
			return nil, errNoRule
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
