//go:build linux

package main

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
)

// stored is a system that can only be read.
type stored struct {
	system
	rows [tables][][]byte
}

func (s *stored) scan(_ context.Context, table int, each func([]byte) error) (err error) {
	for i := 0; i < len(s.rows[table]) && err == nil; i++ {
		err = each(s.rows[table][i])
	}
	return err
}

func TestCheckFindsEachKindOfWrongTable(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*stored, []write)
		want  string
	}{
		"sound":     {func(*stored, []write) {}, ""},
		"lost":      {func(s *stored, _ []write) { s.rows[0] = s.rows[0][1:] }, "of an acknowledged write"},
		"doubled":   {func(s *stored, _ []write) { s.rows[0][1] = s.rows[0][0] }, "twice"},
		"misplaced": {func(s *stored, _ []write) { s.rows[0], s.rows[1] = s.rows[1], s.rows[0] }, "not sent"},
		"unsent":    {func(_ *stored, writes []write) { writes[0].acknowledged = false }, "not sent"},
		"changed": {func(s *stored, _ []write) {
			s.rows[0][0] = bytes.Replace(s.rows[0][0], []byte(`"depot":`), []byte(`"depot":1`), 1)
		}, "but sent"},
	} {
		t.Run(name, func(t *testing.T) {
			plan, err := load.NewPlan(shape(200), copies, time.Second)
			if err != nil {
				t.Fatal(err)
			}
			sys, writes := &stored{}, make([]write, len(plan.Writes))
			for i, planned := range plan.Writes {
				writes[i] = write{plan: plan, index: int32(i), acknowledged: true}
				for line := range bytes.Lines(writes[i].ndjson()) {
					sys.rows[planned.Table] = append(sys.rows[planned.Table], bytes.TrimSpace(line))
				}
			}
			c.spoil(sys, writes)
			got := ""
			if err := check(t.Context(), sys, []phase{{plan, writes}}); err != nil {
				got = err.Error()
			}
			if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
				t.Errorf("got the error %q, and want one with %q", got, c.want)
			}
		})
	}
}
