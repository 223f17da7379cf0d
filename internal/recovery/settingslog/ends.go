package settingslog

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/store"
)

// A part shows that the one before it is missing, but nothing in the log can show that of the last. So each
// part is followed by an empty object in another folder, which says that the log has come so far.

const (
	endsPrefix = "settings-ends/"
	endFormat  = endsPrefix + "%08x-%016x"
)

func endKey(p Position) string { return fmt.Sprintf(endFormat, uint64(p.RestoredIn), p.Revision) }

// listEnds returns the positions of those objects, in order.
func listEnds(ctx context.Context, s store.Store) (ends []Position, _ error) {
	for o, err := range s.List(ctx, endsPrefix, "") {
		if err != nil {
			return nil, err
		}
		var p Position
		if _, err := fmt.Sscanf(o.Key, endFormat, &p.RestoredIn, &p.Revision); err == nil {
			ends = append(ends, p)
		}
	}
	return ends, nil
}

// tendEnds makes sure that a position which the log has reached is noted, and returns the keys of the notes before it.
func (l *Log) tendEnds(ctx context.Context, reached Position) (replaced []string, _ error) {
	ends, err := listEnds(ctx, l.config.Store)
	for _, p := range ends {
		if p.Before(reached) {
			replaced = append(replaced, endKey(p))
		}
	}
	if err == nil && len(replaced) == len(ends) {
		err = l.config.Store.Put(ctx, endKey(reached), nil)
	}
	return replaced, err
}
