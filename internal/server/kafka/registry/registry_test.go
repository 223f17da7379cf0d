package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	oneInt  = `{"schema": "{\"type\":\"record\",\"name\":\"R\",\"fields\":[{\"name\":\"n\",\"type\":\"int\"}]}"}`
	missing = `{"error_code": 40403}`
)

type server func(*http.Request) (status int, body string)

func (s server) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := s(r)
	return &http.Response{StatusCode: status, Header: http.Header{"Location": {"/elsewhere"}}, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func clientOf(t *testing.T, s server) *Client {
	base, _ := ParseURL("http://user:secret@127.0.0.1/base/")
	c := New(t.Context(), base, nil)
	c.http.Transport = s
	return c
}

// send returns "again" for a batch that must be retried, and otherwise the reasons of its rejects.
func send(t *testing.T, c *Client, ids ...uint32) string {
	var records [][]byte
	for _, id := range ids {
		records = append(records, append(binary.BigEndian.AppendUint32([]byte{0}, id), 2))
	}
	schemas, err := c.Schemas(t.Context(), slices.Values(records))
	if errors.Is(err, ErrUnavailable) && !errors.Is(err, table.ErrInvalid) {
		return "again"
	}
	columns := table.Schema{{ID: 1, Name: "n", Type: table.Type{Primitive: table.Int}}}
	file, err := schemas.Read(rows.NewRecords(columns, rows.Divert("t", time.Now())), slices.Values(records))
	if err != nil {
		t.Fatal(err)
	}
	reasons := "rejects:"
	for _, bad := range file.Bad {
		reasons += fmt.Sprint(" ", bad.Count, " ", bad.Reason)
	}
	return reasons + "."
}

func expect(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("got %q, not %q", got, want)
	}
}

func TestOnlyTheRegistrysOwnWordMakesAReject(t *testing.T) {
	for _, test := range []struct {
		status     int
		body, want string
	}{
		{200, oneInt, "rejects:."},
		{404, missing, errMissing.Error()},
		{200, `{"schema": "{"}`, "can't be used"},
		{200, strings.Repeat(" ", 2*maxAnswer), "can't be used"},
		{404, "no such page", "again"},
		{401, `{"error_code": 40101}`, "again"},
		{500, missing, "again"},
		{302, "", "again"},
		{200, "<html>", "again"},
	} {
		expect(t, send(t, clientOf(t, func(*http.Request) (int, string) { return test.status, test.body }), 1), test.want)
	}
}

func TestASlowRegistryCostsOnlyRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		c := clientOf(t, func(*http.Request) (int, string) {
			if time.Sleep(20 * time.Second); asked.Add(1) == 1 {
				return 404, missing
			}
			return 200, oneInt
		})
		for _, want := range []string{errMissing.Error(), "rejects:."} {
			began := time.Now()
			for range 10 {
				expect(t, send(t, c, 1), "again")
			}
			if time.Since(began) > batchWait {
				t.Errorf("ten batches were held up for %v", time.Since(began))
			}
			time.Sleep(20 * time.Second)
			expect(t, send(t, c, 1), want)
		}
		if expect(t, send(t, c, 1), "rejects:."); asked.Load() != 2 {
			t.Errorf("the registry was asked %d times", asked.Load())
		}
	})
}

func TestReferencesAreFollowedWithinBounds(t *testing.T) {
	var asked atomic.Int32
	c := clientOf(t, func(r *http.Request) (int, string) {
		if _, password, _ := r.BasicAuth(); password != "secret" {
			return 401, ""
		}
		switch r.URL.EscapedPath() {
		case "/base/schemas/ids/1":
			return 200, `{"schema": "\"R\"", "references": [{"name": "R", "subject": "a/b", "version": 3}]}`
		case "/base/subjects/a%2Fb/versions/3":
			return 200, oneInt
		}
		return 200, fmt.Sprintf(`{"schema": "1", "references": [{"subject": "s", "version": %d}]}`, asked.Add(1))
	})
	expect(t, send(t, c, 1), "rejects:.")
	expect(t, send(t, c, 2), "200 references")
}

func TestABatchAsksForOnlySoManySchemas(t *testing.T) {
	var ids []uint32
	for id := range uint32(framed.MaxSchemas + 44) {
		ids = append(ids, id)
	}
	c := clientOf(t, func(*http.Request) (int, string) { return 404, missing })
	expect(t, send(t, c, ids...), "44 the records of one batch may have 256 schemas")
}

func TestARegistryThatLagsForAMomentMakesNoReject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		c := clientOf(t, func(r *http.Request) (int, string) {
			if time.Since(began) < time.Second || strings.HasSuffix(r.URL.Path, "/2") {
				return 404, missing
			}
			return 200, oneInt
		})
		expect(t, send(t, c, 1), "rejects:.")
		for range 10 {
			expect(t, send(t, c, 2), errMissing.Error())
		}
		if waited := time.Since(began); waited > time.Second+doubtFor {
			t.Errorf("a schema that is really missing was doubted again and again, for %v", waited)
		}
	})
}
