package repeats

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
)

// Each change is made, and then undone by another client, so that a copy of the first would fit again.
func TestALateCopyOfAnyChangeUndoesNothing(t *testing.T) {
	s, ctx := start(t), t.Context()
	l := s.link()
	named := func(name string) client.Table { return client.Table{Name: name} }
	keep := func(c *client.Client, name string, keep string) {
		must(c.SetRetention(ctx, name, &client.Retention{Column: "at", Keep: keep}))
	}
	noRule := func(c *client.Client, name string) { must(c.SetRetention(ctx, name, nil)) }
	undrop := func(c *client.Client, name string) {
		for _, dropped := range must(c.DroppedTables(ctx)) {
			if dropped.Name == name {
				must(c.UndropTable(ctx, dropped, ""))
			}
		}
	}
	makeToken := func(c *client.Client, name string) { must(c.CreateToken(ctx, client.Token{Name: name, Right: "read"})) }
	revoke := func(c *client.Client, name string) { must(0, c.RevokeToken(ctx, name)) }
	write := func(c *client.Client, name string) { must(c.Write(ctx, name, client.Write{Body: []byte(row)})) }
	state := func() string {
		tables := must(s.admin.Tables(ctx))
		for i := range tables { // Checkpoints make versions too.
			tables[i] = must(s.admin.Table(ctx, tables[i].Name))
			tables[i].Version, tables[i].Retention = 0, nil
		}
		return fmt.Sprint(tables, must(s.admin.Tokens(ctx)))
	}
	for name, c := range map[string]struct{ change, undo func(name string) }{
		"create":         {func(n string) { s.drop(n); must(l.CreateTable(ctx, n, columns)) }, s.drop},
		"create_renamed": {func(n string) { must(l.CreateTable(ctx, n, columns)) }, func(n string) { s.rename(n, n+"_2") }},
		"drop":           {func(n string) { must(0, l.DropTable(ctx, named(n))) }, func(n string) { undrop(s.admin, n) }},
		"undrop":         {func(n string) { s.drop(n); undrop(l.Client, n) }, s.drop},
		"rename":         {func(n string) { must(l.RenameTable(ctx, named(n), n+"_2")) }, func(n string) { s.rename(n+"_2", n) }},
		"add_column": {
			func(n string) { must(l.AddColumn(ctx, n, "note", "string")) },
			func(n string) { must(0, s.admin.DropColumn(ctx, named(n), "note")) },
		},
		"drop_column": {
			func(n string) { must(0, l.DropColumn(ctx, named(n), "at")) },
			func(n string) { must(s.admin.AddColumn(ctx, n, "at", "timestamptz")) },
		},
		"rule_corrected": {func(n string) { keep(l.Client, n, "1h") }, func(n string) { keep(s.admin, n, "90d") }},
		"rule_ended":     {func(n string) { keep(l.Client, n, "1h") }, func(n string) { noRule(s.admin, n) }},
		"rule_set_again": {func(n string) { keep(s.admin, n, "1h"); noRule(l.Client, n) }, func(n string) { keep(s.admin, n, "1h") }},
		"make_token":     {func(n string) { makeToken(l.Client, n) }, func(n string) { revoke(s.admin, n) }},
		"revoke":         {func(n string) { makeToken(s.admin, n); revoke(l.Client, n) }, func(n string) { makeToken(s.admin, n) }},
		"write":          {func(n string) { write(l.Client, n) }, s.replace},
		"delete": {
			func(n string) { must(l.Delete(ctx, n, client.Delete{Where: []string{"id.eq.1"}})) },
			func(n string) { s.replace(n); write(s.admin, n) },
		},
	} {
		s.create(name)
		c.change(name)
		late := l.copyOfLast()
		c.undo(name)
		before := state()
		if got := late(); state() != before || got.Status/100 != 4 && !got.Duplicate {
			t.Errorf("%s: the late copy got %+v, and there is now\n%s\nin place of\n%s", name, got, state(), before)
		}
	}
}

func TestARequestThatWasOnItsWayForTooLongIsRefused(t *testing.T) {
	s := start(t, "TURNTABLE_EPOCH_LENGTH=100ms", "TURNTABLE_ERASE_WITHIN=15s")
	s.create("t")
	l := s.link()
	must(l.Delete(t.Context(), "t", client.Delete{Where: []string{"id.eq.1"}}))
	late := l.copyOfLast()
	for began := time.Now(); late().Code != "too_late"; time.Sleep(200 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("a copy is still taken")
		}
	}
	// The client's own epoch is as old, which costs it only an attempt.
	must(l.Delete(t.Context(), "t", client.Delete{Where: []string{"id.eq.1"}, Generation: must(s.admin.Table(t.Context(), "t")).Generation}))
	if got := s.bare(http.MethodDelete, "/v1/tables/t", "", "Turntable-Epoch", "1", "Turntable-Generation", must(s.admin.Table(t.Context(), "t")).Generation); got.Code != "too_late" {
		t.Errorf("a drop got %+v", got)
	}
}

func TestUndropTakesTheTableThatWasDroppedLast(t *testing.T) {
	s := start(t)
	s.create("first")
	must(s.admin.Write(t.Context(), "first", client.Write{Body: []byte(row)}))
	s.create("t")
	s.drop("t")
	s.rename("first", "t")
	s.drop("t")
	if got := s.bare(http.MethodPost, "/v1/tables/t/undrop", ""); got.Status != http.StatusOK || s.rows("t") != 1 {
		t.Errorf("got %+v", got)
	}
}
