package maintain

import (
	"context"
	"iter"

	"github.com/turntable-db/turntable/internal/table"
)

// garbageOfMirror yields what the store has left from its time as a mirror, which holds values of rows.
// Nodes run only on a mirror that has been promoted, and the promotion has unpacked all that is needed.
func (c *collector) garbageOfMirror(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for key, err := range c.keysUnder(ctx, table.MirrorPrefix) {
			if _, _, ours := table.ParseMirrorKey(key); (ours || err != nil) && !yield(key, err) {
				return
			}
		}
	}
}
