package upgrade

import (
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestNestedColumnsAndUnitsWaitForTheirFormat(t *testing.T) {
	old := release(t, "52f489f5")
	t.Parallel()
	s := start(t, old, table.FormatGuarded, "next")
	for _, node := range nodes {
		must(t, s.Cluster.Cluster.Terminate(node))
		must(t, s.startAs(node, s.next))
	}
	dir := "--dir=" + s.Config().Dir
	must(t, s.prints(s.next, "flat", "create", "flat", "at:date", dir))
	changes := [][]string{{"create", "flat_not", "to:struct<zip:string>:required", dir}, {"set-unit", "flat", "at", "days", dir}, {"add-column", "flat", "seen:list<date>:ms", dir}}
	for _, change := range changes {
		must(t, s.refuses(s.next, "finish-upgrade", change...))
	}
	must(t, eventually(func() error { return s.prints(s.next, "the cluster is at format", "finish-upgrade", dir) }))
	for _, change := range changes {
		must(t, s.prints(s.next, "flat", change...))
	}
}
