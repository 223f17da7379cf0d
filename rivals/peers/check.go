//go:build linux

package main

import (
	"context"
	"fmt"
	"math/bits"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/bench/load"
)

// check reads all tables back. They must have each row of each acknowledged write once, as it was sent, and nothing else.
func check(ctx context.Context, sys system, phases []phase) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(12)
	for table := range tables {
		group.Go(func() error {
			return sys.scan(ctx, table, func(row []byte) error { return markFound(phases, table, row) })
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, p := range phases {
		for i := range p.writes {
			w := &p.writes[i]
			if found := bits.OnesCount64(w.found.Load()); w.acknowledged && found != int(w.planned().Rows) {
				return fmt.Errorf("only %d of the %d rows of an acknowledged write are there", found, w.planned().Rows)
			}
		}
	}
	return nil
}

func markFound(phases []phase, table int, line []byte) error {
	for _, p := range phases {
		index, row, err := p.plan.Identify(line)
		if err != nil {
			return err
		}
		if index == load.Foreign {
			continue
		}
		w := &p.writes[index]
		if !w.acknowledged || int(w.planned().Table) != table {
			break
		}
		if bit := uint64(1) << row; w.found.Or(bit)&bit != 0 {
			return fmt.Errorf("%s has a row twice: %s", tableName(table), line)
		}
		return nil
	}
	return fmt.Errorf("%s has a row that was not sent to it: %s", tableName(table), line)
}

func checkFirstRow(w *write, line []byte) error {
	index, row, err := w.plan.Identify(line)
	if right := index == w.index && row == 0; err == nil && !right {
		return fmt.Errorf("looked for parcel %s, and got %s", w.firstParcel(), line)
	}
	return err
}
