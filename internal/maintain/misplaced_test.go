package maintain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAnEarlierManifestInThePlaceOfTheCurrentOneCostsNoFile(t *testing.T) {
	for _, life := range []time.Duration{2 * time.Minute, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ctx, c := t.Context(), &restarting{instant: newInstant(1), marks: map[string][]byte{}}
			var file string
			var bodies [][]byte
			root := &c.tables[0].Root
			for root.Through = 1; len(bodies) < 2; root.Through++ {
				file = table.NewObjectKey(1, table.DataFolder, 1, "parquet")
				_ = c.Put(ctx, file, nil)
				m := &archive.Manifest{Through: root.Through, Files: []table.DataFile{{Object: file}}}
				root.Manifest, _ = archive.New(c).Save(ctx, m, func() string { return table.NewObjectKey(1, manifestFolder, 1, "manifest") })
				body, _ := c.Get(ctx, root.Manifest, 0, -1)
				bodies = append(bodies, body)
			}
			root.Through = 2
			_ = c.Put(ctx, root.Manifest, bodies[0])
			c.live(ctx, life, 2*DefaultLimits.GraceEpochs)
			if _, err := c.Get(ctx, file, 0, -1); err != nil {
				t.Errorf("with lives of %v, the table's file gives %v", life, err)
			}
		})
	}
}
