package repeats

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
)

// Clients never see a conflict, however many changes of others come between their question and their attempt.
func TestACallThatIsOvertakenAgainAndAgainSeesNoConflict(t *testing.T) {
	s, ctx := start(t), t.Context()
	s.create("t")
	var left atomic.Int32
	url := s.Proxy(s.url, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method != http.MethodGet && r.Method != http.MethodOptions && left.Add(-1) >= 0 {
			if r.Method == http.MethodPut {
				s.create("u")
				s.drop("u")
			} else {
				must(s.admin.AddColumn(ctx, "t", "other", "int"))
				must(0, s.admin.DropColumn(ctx, client.Table{Name: "t"}, "other"))
			}
		}
		next.ServeHTTP(w, r)
	})
	connect := func(retryFor time.Duration) *client.Client {
		return must(client.New(client.Config{URLs: []string{url}, Token: s.Info().Token, RetryFor: retryFor}))
	}
	patient, hasty := connect(client.MaxRetryFor), connect(time.Nanosecond)
	for name, call := range map[string]func(*client.Client) error{
		"write":  func(c *client.Client) error { _, err := c.Write(ctx, "t", client.Write{Body: []byte(row)}); return err },
		"column": func(c *client.Client) error { _, err := c.AddColumn(ctx, "t", "note", "string"); return err },
		"create": func(c *client.Client) error { _, err := c.CreateTable(ctx, "u", columns); return err },
	} {
		left.Store(20)
		if err := call(hasty); client.Code(err) != "unavailable" {
			t.Errorf("%s: a call whose time is up got %v", name, err)
		}
		left.Store(20)
		if err := call(patient); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if got := s.rows("t"); got != 1 {
		t.Errorf("the table has %d rows", got)
	}
}
