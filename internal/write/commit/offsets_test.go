package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAStreamsWriteIsToldWhereItEndsBehindPartsAndRejects(t *testing.T) {
	r := newRig(t, Shared)
	r.store(scans, scansRoot, appended(table.Write{Rows: 10}))
	engine := r.write(scans, func(e *Entry) { e.Write.Rows, e.Parts = 0, []table.Write{{Name: e.Write.Name.Part(0), Rows: 16}} })
	diverted := r.write(scans, func(e *Entry) { e.Write.Rows, e.Write.Rejects = 1, 2 })
	batch := r.write(scans, func(e *Entry) { e.Write.Name, e.Write.Rows, e.Write.ExtraLines = table.StreamName("s", 0), 5, 1 })
	r.submit(engine, diverted, batch)
	r.check(len(r.land().Versions[0].Record.Writes) == 4, "they do not share a version")
	r.check(r.results[batch.Write.Attempt.Serial].End == 10+16+3+4, "the batch is told another end")
}
