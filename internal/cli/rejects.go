package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/turntable-db/turntable/client"
)

// Rejects lists a table's rejects, or prints only their records.
func (s *Session) Rejects(ctx context.Context, name string, q client.Query, records bool) error {
	g := newGrid(s.Out, "VERSION", "TOKEN", "RECORD", "ERROR")
	for r, err := range s.Client.Rejects(ctx, name, q) {
		if err == nil && records {
			_, err = s.Out.Write(append(r.Record, '\n'))
		} else if err == nil {
			err = s.show(r, func() error {
				return g.add(strconv.FormatUint(r.Version, 10), r.Token, fmt.Sprintf("%.60s", r.Record), r.Error)
			})
		}
		if err != nil {
			return err
		}
	}
	if records || s.JSON {
		return nil
	}
	return g.flush()
}
