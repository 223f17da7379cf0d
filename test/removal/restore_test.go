package removal

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// restore stops the only node, loses the catalog and the version log, restores it whatever that loses, and starts the node again.
func (s *site) restore(args ...string) string {
	s.Terminate("node-1")
	s.EmptyCatalog()
	s.LoseVersionLog()
	info := s.Info()
	out, err := s.command("", append([]string{"restore", "--failed-at", "1h", "--accept-loss", "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint,
		"--secret-file", filepath.Join(s.dir, "secret")}, args...)...)
	if err != nil {
		s.t.Fatalf("restore: %v: %s", err, out)
	}
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
	return out
}

func (s *site) says(out string, phrases ...string) {
	s.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(out, phrase) {
			s.t.Errorf("%q is not in:\n%s", phrase, out)
		}
	}
}

func TestARestoreLeavesRetentionOffAndNamesWhatItUndoes(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	ctx, named, file := t.Context(), client.Table{Name: scans}, filepath.Join(t.TempDir(), "backup")
	s.append(scan{N: 1, At: new(time.Now())})
	must(s.client.SetRetention(ctx, scans, &client.Retention{Column: "at", Keep: "1h"}))
	must(s.command("", "backup", file))
	must(s.client.SetRetention(ctx, scans, nil))
	must(0, s.client.DropColumn(ctx, named, "parcel"))
	must(s.client.RenameColumn(ctx, named, "n", "m"))
	must(s.client.AddColumn(ctx, scans, "grams", "int"))
	must(s.client.WidenColumn(ctx, named, "grams", "long"))

	// The flag confirms rules in general, but this one is known to have been lifted.
	for _, args := range [][]string{{file}, {file, "--keep-retention"}} {
		s.says(s.restore(args...), "Retention is OFF for scans", `turntable retain scans --column "at" --keep 1h`, "retention had been turned off",
			"drop of the column parcel is undone", "column n to m is undone", "added column grams is gone", "grams from int to long is undone")
		if rule := must(s.client.Table(ctx, scans)).Retention; rule != nil {
			t.Errorf("after restore %v the rule is %+v", args, rule)
		}
		s.verify()
	}
	must(s.command("", "retain", scans, "--column", "at", "--keep", "1h", "--yes"))
	s.verify()
}

func TestARuleThatARestoreTurnedOffStaysOff(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 300*time.Millisecond, 0)
	file := filepath.Join(t.TempDir(), "backup")
	must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "1h"}))
	s.awaitArchived(s.append(scan{N: 1}).Version)
	s.says(s.restore(), "Retention is OFF for scans")
	must(s.command("", "backup", file))
	if out := s.restore(file, "--keep-retention"); strings.Contains(out, "Retention") {
		t.Error(out)
	}
	s.awaitArchived(s.append(scan{N: 2, At: new(time.Now().Add(-2 * time.Hour))}).Version)
	if rows := s.read(client.Query{}); len(rows) != 2 || !s.snapshot().Root.Retention.IsZero() {
		t.Errorf("the table has %v, and the root %+v", rows, s.snapshot().Root)
	}
	s.verify()
}

func TestARestoreNamesTheTablesThatItLeavesOut(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	file := filepath.Join(t.TempDir(), "backup")
	s.append(scan{N: 1})
	must(s.command("", "backup", file))
	for _, name := range []string{"depot.empty", "draft"} {
		must(s.client.CreateTable(t.Context(), name, []client.Column{{Name: "n", Type: "long"}}))
	}
	must(s.client.RenameTable(t.Context(), client.Table{Name: "draft"}, "final"))

	out := s.restore(file)
	s.says(out, "the table depot.empty (id 2) is left out", "the table final (id 3) is left out")
	if strings.Contains(out, "scans (id") {
		t.Error(out)
	}
	s.says(s.restore(), "the table scans (id 1) is left out")
}

func TestARestoreOutlivesALostRunOfTheDedupIndex(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 100*time.Millisecond, 0)
	write := func(n uint64) client.Receipt {
		return must(s.client.Write(t.Context(), scans, client.Write{Body: encode([]scan{{N: 1}}), Producer: "p", Sequence: n}))
	}
	var sent uint64
	var runs []string
	cluster.Eventually(t, patience, func() error {
		sent++
		s.awaitArchived(write(sent).Version)
		for object := range s.manifest().Rebuildable() {
			runs = append(runs, object)
		}
		if runs == nil {
			return errors.New("no run has an object of its own yet")
		}
		return nil
	})
	must(0, s.store.Delete(t.Context(), runs))
	s.says(s.restore(), "an index of scans")
	if !write(1).Duplicate || len(s.read(client.Query{})) != int(sent) {
		t.Errorf("after %d writes and a repeat, the table has %v", sent, s.read(client.Query{}))
	}
}
