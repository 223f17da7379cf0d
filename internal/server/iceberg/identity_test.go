package iceberg

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestNamespaces(t *testing.T) {
	const ns = "/iceberg/v1/namespaces"
	w := newWorld()
	w.snap.Root.Name = "north.scans"
	node := w.node()
	for _, c := range []struct {
		path, only string // the one table that may be listed, if the token is limited
		status     int
		holds      string
	}{
		{path: ns, status: 200, holds: `[["default"],["north"]]`},
		{path: ns, only: "north.scans", status: 200, holds: `[["default"],["north"]]`},
		{path: ns, only: "scans", status: 200, holds: `[["default"]]`},
		{path: ns + "?parent=north", status: 200, holds: `"namespaces":[]`},
		{path: ns + "?parent=south", status: 404, holds: "NoSuchNamespaceException"},
		{path: ns + "/north", status: 200, holds: `"namespace":["north"]`},
		{path: ns + "/north", only: "scans", status: 404, holds: "NoSuchNamespaceException"},
		{path: ns + "/south/views", status: 404, holds: "NoSuchNamespaceException"},
		{path: ns + "/north/tables", status: 200, holds: `[{"namespace":["north"],"name":"scans"}]`},
		{path: ns + "/default/tables", status: 200, holds: `"identifiers":[]`},
		{path: ns + "/north/tables/scans", status: 200, holds: `"format-version":2`},
		{path: ns + "/south/tables/scans", status: 404, holds: "Table does not exist: south.scans"},
		{path: ns + "/default/tables/scans", status: 404, holds: "NoSuchTableException"},
		{path: ns + "/default/tables/north.scans", status: 404, holds: "NoSuchTableException"},
	} {
		ctx := t.Context()
		if c.only != "" {
			ctx = limitedTo(ctx, func(name string) bool { return name == c.only })
		}
		if got := request(ctx, node, http.MethodGet, c.path); got.Code != c.status || !strings.Contains(got.Body.String(), c.holds) {
			t.Errorf("%s: %d %s, want %d and %s", c.path, got.Code, got.Body, c.status, c.holds)
		}
	}
}

func TestEnginesGetTheRealFieldIDs(t *testing.T) {
	w := newWorld()
	w.write()
	w.checkpoint(0)
	load(t, w.node())
	w.addColumn()
	w.write()
	load(t, w.node())
	// This node publishes nothing, so all that it says has been through the store.
	m := load(t, w.node()).Metadata
	var ids []int
	for _, f := range m.Schemas[len(m.Schemas)-1].Fields() {
		ids = append(ids, f.ID)
	}
	if !slices.Equal(ids, []int{2, 5, 7}) || m.LastColumnID != 7 {
		t.Errorf("the field ids are %v, and the last is %d", ids, m.LastColumnID)
	}
	entries := w.entries(t, m.Snapshots[len(m.Snapshots)-1])
	for i, want := range [][]int{{2, 5}, {2, 5, 7}} {
		if got := slices.Sorted(maps.Keys(entries[i].DataFile().LowerBoundValues())); !slices.Equal(got, want) {
			t.Errorf("file %d has bounds for the fields %v, want %v", i, got, want)
		}
	}
}

func TestANewTableUnderAnOldNameIsAnotherTable(t *testing.T) {
	w := newWorld()
	node := w.node()
	w.write()
	before := load(t, node).Metadata
	w.snap, w.appends, w.history = newWorld().snap, nil, nil
	w.snap.ID++
	if after := load(t, node).Metadata; after.UUID == before.UUID || after.Location == before.Location || len(after.Snapshots) > 0 {
		t.Errorf("the new table is %+v, and the old one was %+v", after, before)
	}
}
