package rows

import (
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// Sender is who sends a write, through whichever door.
type Sender struct {
	// Name is the token's. It is needed only for a table that has filled columns.
	Name  string
	Where table.Where
	// Clock gives the time of arrival. Rows expire by that, so it must be the node's one for arrivals, and not time.Now.
	Clock func() time.Time
}

// Options returns those that every write of the sender to a table needs, after the write's own.
func (s Sender) Options(root *table.Root, own ...Option) []Option {
	all := slices.Clip(own) // Most writes need no others, and so no allocation.
	if !root.Intake.IsZero() {
		all = append(all, WithIntake(root.Intake))
	}
	if root.Schema.HasFilled() {
		all = append(all, Stamp(s.Name, s.Clock()))
	}
	if !s.Where.IsZero() {
		all = append(all, Within(s.Where))
	}
	if root.IsFull() {
		all = append(all, OnlyRemovals)
	}
	return all
}

// DigestOfSent returns a digest of f, which has the columns s, that is the same whenever its sender sends the same rows.
func (f *File) DigestOfSent(s table.Schema) (uint64, error) {
	arrived := s.Index(table.ArrivedColumn)
	if arrived < 0 {
		return table.Digest(f.Bytes), nil
	}
	var pieces [][]byte
	var b block
	for in, left := (input{rest: f.Bytes[min(1, len(f.Bytes)):]}), f.Rows; left > 0; left -= int64(b.rows) {
		if err := b.read(&in); err != nil {
			return 0, err
		}
		for _, c := range b.columns {
			if c.id != s[arrived].ID {
				pieces = append(pieces, fmt.Appendf(nil, "%d %d %d %d:", b.rows, c.id, c.encoding, len(c.body)), c.body)
			}
		}
	}
	return table.DigestOfPieces(slices.Values(pieces)), nil
}
