package removal

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// deploy is two depots that write to a table with provenance. York's release is bad for a while.
type deploy struct {
	*site
	table       string
	york, leeds *client.Client
	times       []string // the manual's times, each followed by this deploy's
}

func startDeploy(t *testing.T, table, flags string) *deploy {
	d := &deploy{site: start(t, up.Config{Nodes: 2}, 200*time.Millisecond, 0), table: table}
	must(0, d.client.DropTable(t.Context(), client.Table{Name: scans}))
	must(d.command("", strings.Fields("create "+table+" parcel:string:required at:timestamptz:required status:string --provenance "+flags)...))
	depot := func(name string) *client.Client {
		token := must(d.client.CreateToken(t.Context(), client.Token{Name: name, Right: "append"}))
		return must(client.New(client.Config{URLs: d.Info().NodeURLs(), Token: token.Secret, RetryFor: patience}))
	}
	d.york, d.leeds = depot("york"), depot("leeds")
	return d
}

// write takes each row as PARCEL,YEAR,STATUS. The status "removed" makes it a removal.
func (d *deploy) write(by *client.Client, rows string) (version uint64) {
	var body []byte
	for row := range strings.FieldsSeq(rows) {
		f := strings.Split(row, ",")
		rest := fmt.Sprintf(`"status":%q`, f[2])
		if f[2] == "removed" {
			rest = `"_turntable_deleted":true`
		}
		body = fmt.Appendf(body, `{"parcel":%q,"at":"%s-01-01T00:00:00Z",%s}`+"\n", f[0], f[1], rest)
	}
	return must(by.Write(d.t.Context(), d.table, client.Write{Body: body})).Version
}

// passes makes the present stand for a time in the manual.
func (d *deploy) passes(manuals string) {
	d.times = append(d.times, manuals, time.Now().Truncate(time.Microsecond).UTC().Format(time.RFC3339Nano))
}

func (d *deploy) statuses(table string, q client.Query) map[string]string {
	all := map[string]string{}
	for line, err := range d.client.Rows(d.t.Context(), table, q) {
		var row struct{ Parcel, Status string }
		must(0, json.Unmarshal(must(line, err), &row))
		all[row.Parcel] += row.Status
	}
	return all
}

func (d *deploy) expectStatuses(table string, q client.Query, want map[string]string) {
	d.t.Helper()
	if got := d.statuses(table, q); !maps.Equal(got, want) {
		d.t.Errorf("%s has %v; want %v", table, got, want)
	}
}

func TestOneDeleteUndoesABadDeploy(t *testing.T) {
	d := startDeploy(t, scans, "")
	d.write(d.york, "P1,2020,sent P2,2020,sent P3,2020,sent")
	d.passes("2027-01-05T08:00:00Z")
	d.awaitArchived(d.write(d.york, "P1,2021,garbage P2,2099,garbage"))
	d.write(d.leeds, "P2,2022,delivered")
	d.write(d.york, "P4,2021,garbage")
	d.passes("2027-01-05T09:30:00Z")
	d.write(d.york, "P3,2023,returned")

	d.mend("after a bad deploy", d.times...)
	d.expectStatuses(scans, client.Query{}, map[string]string{"P1": "sent", "P2": "sentdelivered", "P3": "sentreturned"})
	newest := client.Query{Where: []string{`parcel.in.["P1","P2","P3","P4"]`}, Newest: "parcel", By: "at"}
	d.expectStatuses(scans, newest, map[string]string{"P1": "sent", "P2": "delivered", "P3": "returned"})
}

func TestTheManualUndoesABadDeployInAKeyedTable(t *testing.T) {
	for _, newestBy := range []string{"", "--newest-by at"} {
		t.Run(newestBy, func(t *testing.T) {
			d := startDeploy(t, "parcels", "--key parcel "+newestBy)
			before := d.write(d.york, "P1,2020,sent P2,2020,sent P3,2020,sent P4,2020,sent P5,2020,sent P6,2020,sent P7,2020,sent P9,2020,sent")
			d.write(d.york, "P5,2021,loaded")
			d.passes("2027-01-05T08:00:00Z")
			d.write(d.york, "P1,2021,garbage P2,2099,garbage P3,2021,removed P5,2022,garbage P8,2021,garbage")
			d.write(d.leeds, "P2,2022,delivered P4,2022,removed")
			must(d.client.Delete(t.Context(), d.table, client.Delete{Where: []string{`parcel.in.["P7","P9"]`}}))
			d.write(d.leeds, "P9,2019,found")
			d.passes("2027-01-05T09:30:00Z")
			d.write(d.york, "P6,2023,loaded")
			d.write(d.leeds, "P6,2023,delivered")

			if out, err := d.command("", "delete", d.table, "--where", "_turntable_writer=york", "--yes"); err == nil || !strings.Contains(out, "undoes no write") {
				t.Errorf("a delete by the writer: %v: %s", err, out)
			}
			changes := append(d.times, "811", fmt.Sprint(before)) //nolint:gocritic // d.times is not used again
			if newestBy != "" {                                   // The table remembers the removal of P3, so the undo stops. The manual's way out is to send that row oneself.
				spoilt := d.statuses(d.table, client.Query{})
				if out, err := d.try("after a bad deploy, with a key", changes...); err == nil || !strings.Contains(out, "never forgets") {
					t.Errorf("the undo of a removal: %v: %s", err, out)
				}
				d.expectStatuses(d.table, client.Query{}, spoilt)
				d.write(d.leeds, "P3,2021,sent")
				changes = append(changes, "=york", "=york 'parcel!=P3'")
			}
			d.mend("after a bad deploy, with a key", changes...)
			want := map[string]string{"P1": "sent", "P2": "delivered", "P3": "sent", "P5": "loaded", "P6": "delivered", "P9": "found"}
			d.expectStatuses(d.table, client.Query{}, want)
		})
	}
}

func TestRetentionByArrivalKeepsTheScansOfAWrongClock(t *testing.T) {
	d := startDeploy(t, scans, "")
	must(d.command("", "retain", scans, "--column", "_turntable_arrived", "--keep", "90d", "--yes"))
	d.write(d.york, "P1,2000,sent P2,2099,sent")
	if out, _ := d.command("n\n", "retain", scans, "--column", "_turntable_arrived", "--keep", "1d"); !strings.Contains(out, "That removes 0 of its 2 rows") {
		t.Error(out)
	}
	must(d.command("", "retain", scans, "--column", "_turntable_arrived", "--keep", "1s", "--yes"))
	cluster.Eventually(t, patience, func() error {
		if left := d.statuses(scans, client.Query{}); len(left) > 0 {
			return fmt.Errorf("%v have not expired", left)
		}
		return nil
	})
}
