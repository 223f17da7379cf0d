package removal

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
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
