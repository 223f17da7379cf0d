package kafka

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/test/cluster"
)

func TestOneNodeExportsEachGroupsLagInRecords(t *testing.T) {
	s := start(t, 3)
	m := s.manage("depot.scans", 24)
	m.sendRandom(1000)
	s.produceTo("t", 1)
	c := s.connect(0)
	for partition, records := range m.partitions {
		c.must(c.sendCommit(outsider(`the "first"`).commitOf(m.name, int32(partition), records[len(records)-2].Offset, "")))
	}
	c.must(c.commit(outsider(`the "first"`), 0))
	c.must(c.commit(outsider("second"), 1))
	nodes := []string{"node-1", "node-2", "node-3"}
	expect := func(scans, rows int) {
		t.Helper()
		want := []string{
			`{group="second",topic="t"} ` + fmt.Sprint(rows-1),
			`{group="the \"first\"",topic="depot.scans"} ` + fmt.Sprint(scans), `{group="the \"first\"",topic="t"} ` + fmt.Sprint(rows),
		}
		cluster.Eventually(t, patience, func() error {
			var got []string
			for _, node := range nodes {
				for line := range strings.Lines(s.Caller(node, patience).Call("GET", "/metrics", "").Body) {
					if sample, is := strings.CutPrefix(strings.TrimSpace(line), "turntable_consumer_lag_records"); is {
						got = append(got, sample)
					}
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				return fmt.Errorf("the nodes export %v, not %v", got, want)
			}
			return nil
		})
	}
	expect(48, 1)
	killed := c.coordinator("second")
	s.produceTo("t", 2)
	s.Kill(nodes[killed])
	nodes = slices.Delete(nodes, killed, killed+1)
	m.sendRandom(100)
	expect(148, 2)
}
