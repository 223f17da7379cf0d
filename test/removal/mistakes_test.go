package removal

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestTheHistorySaysWhoAsked(t *testing.T) {
	s := start(t, up.Config{Nodes: 2}, table.EpochLength, 0)
	ctx, named := t.Context(), client.Table{Name: scans}
	token := must(s.client.CreateToken(ctx, client.Token{Name: "ada", Right: "admin"}))
	ada := must(client.New(client.Config{URLs: s.Info().NodeURLs(), Token: token.Secret, RetryFor: patience}))

	s.append(scan{N: 1}, scan{N: 2})
	s.delete("n.eq.1")
	must(ada.Delete(ctx, scans, client.Delete{Where: []string{"n.eq.2"}}))
	must(ada.AddColumn(ctx, scans, "note", "string"))
	must(ada.RenameColumn(ctx, named, "note", "remark"))
	must(ada.SetRetention(ctx, scans, &client.Retention{Column: "at", Keep: "2160h"}))
	must(0, ada.DropTable(ctx, named))
	must(s.client.UndropTable(ctx, must(s.client.DroppedTables(ctx))[0], ""))

	var got []string
	for v, err := range s.client.History(ctx, scans, 0) {
		if must(0, err); v.Kind != "checkpoint" || v.By != "" {
			got = append(got, v.Kind+"/"+v.By)
		}
	}
	want := []string{"append/", "delete/first", "delete/ada", "add_column/ada", "rename_column/ada", "set_retention/ada", "drop_table/ada", "undrop_table/first"}
	if !slices.Equal(got, want) {
		t.Errorf("the history has %v; want %v", got, want)
	}
}

// try runs the commands that docs/tables.md gives after a comment, with these numbers in place of its own.
func (s *site) try(comment string, oldAndNew ...string) (output string, _ error) {
	_, script, found := strings.Cut(string(must(os.ReadFile("../../docs/tables.md"))), "# "+comment+"\n")
	if !found {
		s.t.Fatalf("the manual has no recipe %q", comment)
	}
	script, _, _ = strings.Cut(script, "```")
	dir := s.t.TempDir()
	must(0, os.Symlink(cluster.Binary(s.t), filepath.Join(dir, "turntable")))
	must(0, os.WriteFile(filepath.Join(dir, "mend.py"), must(os.ReadFile("../../docs/mend.py")), 0o600))
	cmd := exec.CommandContext(s.t.Context(), "sh", "-ec", strings.NewReplacer(oldAndNew...).Replace(script))
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+dir+":"+os.Getenv("PATH"), "TURNTABLE_DIR="+s.dir)
	cmd.Stdin = strings.NewReader("y\n")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// mend is try for commands that must succeed.
func (s *site) mend(comment string, oldAndNew ...string) {
	if out, err := s.try(comment, oldAndNew...); err != nil {
		s.t.Fatalf("%s: %v: %s", comment, err, out)
	}
}

// newest returns the newest version of a kind, and 0 if there is none.
func (s *site) newest(kind string) (newest client.Version) {
	for v, err := range s.client.History(s.t.Context(), scans, 0) {
		if must(v, err).Kind == kind {
			newest = v
		}
	}
	return newest
}

func (s *site) expectRows(want ...int32) {
	s.t.Helper()
	var got []int32
	for _, row := range s.read(client.Query{}) {
		got = append(got, row.N)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		s.t.Fatalf("the table has the rows %v; want %v", got, want)
	}
}

func TestTheRowsOfAMistakenDeleteComeBack(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 200*time.Millisecond, 0)
	s.append(scan{Parcel: "P00042", N: 1}, scan{Parcel: "P00043", N: 2}, scan{Parcel: "P00044", N: 3}, scan{N: 4})
	// The second time, the rows are the same as those that were loaded before.
	for range 2 {
		out := must(s.command("y\n", "delete", scans, "--where", "parcel IN (P00042, 'P00043')"))
		if !strings.Contains(out, "Delete 2 of the 4 rows in scans, where parcel IN ('P00042', 'P00043')?") {
			t.Error(out)
		}
		version := s.newest("delete").Version
		s.awaitArchived(version)
		s.expectRows(3, 4)
		s.mend("after a delete", "912", fmt.Sprint(version-1))
		s.expectRows(1, 2, 3, 4)
	}
	must(s.command("", "delete", scans, "--where", "parcel IS NULL", "--yes"))
	s.delete(must(client.In("n", 1, 3, 9)))
	s.expectRows(2)
}

func TestTheRowsOfAMistakenRuleComeBack(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 200*time.Millisecond, 0)
	ago := func(d time.Duration) *time.Time { return new(time.Now().Add(-d)) }
	s.append(scan{N: 1, At: ago(80 * 24 * time.Hour)}, scan{N: 2, At: ago(time.Hour)}, scan{N: 3, At: ago(-time.Hour)}, scan{N: 4})
	if out, _ := s.command("n\n", "retain", scans, "--column", "at", "--keep", "90d", "--retry-for", "0.005d"); !strings.Contains(out, "for 90 days, going by at? That removes 0 of") {
		t.Error(out)
	}
	if out := must(s.command("y\n", "retain", scans, "--column", "at", "--keep", "6m")); !strings.Contains(out, "for 6 minutes, going by at? That removes 2 of its 4 rows now") {
		t.Error(out)
	}
	cluster.Eventually(t, patience, func() error {
		if s.newest("expire").Version == 0 {
			return errors.New("no row has expired")
		}
		return nil
	})
	expiry := s.newest("expire")
	s.awaitArchived(expiry.Version)
	s.expectRows(3, 4)
	s.verify()
	s.mend("after a rule", "920", fmt.Sprint(s.newest("set_retention").Version), "2026-03-31T08:09:00Z", expiry.OlderThan.Format(time.RFC3339Nano))
	s.expectRows(1, 2, 3, 4)
}

func TestRowsFromBeforeAndAfterARuleStayInEarlierVersions(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 200*time.Millisecond, 0)
	soon := new(time.Now().Add(2 * time.Second))
	s.append(scan{N: 1, At: soon})
	must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "1s"}))
	both := s.append(scan{N: 2, At: soon}).Version
	cluster.Eventually(t, patience, func() error {
		if snap := s.snapshot(); snap.Head.Rows > 0 {
			return fmt.Errorf("%d rows are left", snap.Head.Rows)
		}
		return nil
	})
	s.awaitAllArchived()
	s.expectRead(fmt.Sprint("version=", both), 200, []int32{1, 2})
}
