package remove

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// expireUnfit takes the unfit rows, which have no value in the rule's column, by their arrival.
// One from before the table had ErrorColumn or ArrivedColumn lacks that, so it is known by its nulls and goes by its version's time.
func (r *Remover) expireUnfit(ctx context.Context, tableName string, now time.Time) (bool, error) {
	expired, failure := r.expire(ctx, tableName, table.OfRows, now, func(root *table.Root) []string {
		if !root.ExpiresUnfit() {
			return nil
		}
		return append(olderThan(root, root.Schema.Index(table.ArrivedColumn), now), table.ErrorColumn+".is_not.null")
	})
	then, version, err := r.Scanner.LastWithout(ctx, tableName, []string{table.ErrorColumn, table.ArrivedColumn}, now)
	if err != nil || version == 0 {
		return expired, cmp.Or(failure, err)
	}
	for _, unfit := range then.Root.Schema.SurelyUnfit() {
		some, err := r.expire(ctx, tableName, table.OfRows, now, func(root *table.Root) []string {
			if root.Generation != then.Root.Generation || root.Retention != then.Root.Retention || !root.ExpiresUnfit() {
				return nil
			}
			return append(slices.Clip(unfit), fmt.Sprint(table.VersionColumn, ".le.", version))
		})
		expired, failure = expired || some, cmp.Or(failure, err)
	}
	return expired, failure
}

// conditionsAtOnce is what one search may have.
const conditionsAtOnce = 64

// findMeetingAll is Scanner.Find for any number of conditions. It returns errNoRule if there are none.
func (r *Remover) findMeetingAll(ctx context.Context, tableName string, content table.Content, where func(*table.Root) []string) (scan.Found, error) {
	var rest []string
	found, err := r.Scanner.Find(ctx, tableName, "", content, func(root *table.Root) ([]string, error) {
		all := where(root)
		if all == nil {
			return nil, errNoRule
		}
		cut := max(len(all)-conditionsAtOnce, 0)
		rest = all[:cut]
		return all[cut:], nil
	})
	generation := scan.Generation{Table: found.Table, Number: found.Generation}.String()
	for some := range slices.Chunk(rest, conditionsAtOnce) {
		if err != nil || found.Rows.IsEmpty() {
			break
		}
		var also scan.Found
		also, err = r.Scanner.Find(ctx, tableName, generation, content, func(*table.Root) ([]string, error) { return some, nil })
		found.Rows = found.Rows.And(also.Rows)
	}
	return found, err
}
