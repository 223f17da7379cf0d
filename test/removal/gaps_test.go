package removal

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// expectRead checks a read's status, and the values of n in its rows.
func (s *site) expectRead(query string, status int, want []int32, headers ...string) {
	s.t.Helper()
	answer := s.Caller("node-1", patience).Expect(s.t, status, http.MethodGet, rowsPath+"?"+query, "", headers...)
	var got []int32
	for _, row := range decode([]byte(answer.Body)) {
		got = append(got, row.N)
	}
	if status == http.StatusOK && !slices.Equal(got, want) {
		s.t.Errorf("%s gave %v, want %v", query, got, want)
	}
}

func TestAFollowerThatComesBackGetsEveryRowOrIsRefused(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 200*time.Millisecond, 400) // A period of erasure is 15 s.
	old := new(time.Now().Add(-time.Hour))
	must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "10s"}))
	resuming := []string{"Turntable-Generation", must(s.client.Table(t.Context(), scans)).Generation}
	before := s.append(scan{N: 1}).Version
	mark := s.append(scan{N: 2, At: old}, scan{N: 3}).Version
	s.append(scan{N: 4}, scan{N: 5})
	s.delete("n.eq.4")
	cluster.Eventually(t, patience, func() error {
		if rows := s.read(client.Query{}); len(rows) != 3 {
			return fmt.Errorf("the table has %v", rows)
		}
		return nil
	})
	s.expectRead(fmt.Sprint("follow=true&limit=2&after=", before), http.StatusGone, nil)
	s.awaitArchived(s.append(scan{N: 6}).Version)

	s.expectRead(fmt.Sprint("follow=true&limit=2&after=", before), http.StatusGone, nil)
	s.expectRead(fmt.Sprint("follow=true&limit=2&after=", before), http.StatusOK, []int32{2, 3}, resuming...)
	for _, err := range s.client.Follow(t.Context(), scans, client.Query{After: before, Limit: 1}) {
		if client.Code(err) != "version_expired" {
			t.Errorf("the client got %v", err)
		}
	}
	// The row that has gone came before the mark, though it was in the same file as those after it.
	s.expectRead(fmt.Sprint("follow=true&limit=2&after=", mark), http.StatusOK, []int32{5, 6})
	s.expectRead(fmt.Sprint("follow=true&limit=3&after=", mark), http.StatusOK, []int32{4, 5, 6}, resuming...)
	s.expectRead("follow=true&limit=2&after=0", http.StatusOK, []int32{1, 3})
	s.expectRead(fmt.Sprint("from_row=1&version=", mark), http.StatusOK, []int32{2, 3})

	cluster.Eventually(t, patience, func() error {
		if removed := s.manifest().Removed; removed.Erased < removed.ExpiredAt {
			return fmt.Errorf("erasure has reached version %d", removed.Erased)
		}
		return nil
	})
	for _, headers := range [][]string{nil, resuming} {
		s.expectRead(fmt.Sprint("follow=true&limit=2&after=", before), http.StatusGone, nil, headers...)
	}
	// A read that is resumed is refused too, but only if it had yet to get that row.
	s.expectRead(fmt.Sprint("from_row=1&version=", mark), http.StatusGone, nil)
	s.expectRead(fmt.Sprint("from_row=2&version=", mark), http.StatusOK, []int32{3})
}

// breaking is a transport whose every read of rows breaks after three of them. It calls between before the next.
type breaking struct{ between func() }

func (b breaking) RoundTrip(r *http.Request) (*http.Response, error) {
	b.between()
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusOK {
		response.Body = &threeRows{ReadCloser: response.Body}
	}
	return response, err
}

type threeRows struct {
	io.ReadCloser
	text string
}

func (b *threeRows) Read(p []byte) (int, error) {
	if strings.Count(b.text, `"n":`) > 3 {
		return 0, io.ErrUnexpectedEOF
	}
	n, err := b.ReadCloser.Read(p[:1])
	b.text += string(p[:n])
	return n, err
}

func TestTheClientResumesAtTheSameRowWhateverIsDeleted(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 200*time.Millisecond, 0)
	var rows, got []scan
	for n := range int32(30) {
		rows = append(rows, scan{N: n})
	}
	s.awaitArchived(s.append(rows[:8]...).Version)
	s.append(rows[8:16]...)
	c := must(client.New(client.Config{URLs: s.Info().NodeURLs(), Token: s.Info().Token, HTTPClient: &http.Client{Transport: breaking{func() {
		if len(got) > 0 {
			s.delete(fmt.Sprint("n.le.", got[len(got)-1].N))
		}
	}}}}))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for row, err := range c.Follow(ctx, scans, client.Query{Limit: 19}) {
		if got = append(got, decode(must(row, err))...); len(got) == 16 {
			s.append(rows[16:]...)
		}
		if strings.Contains(string(row), "_turntable") {
			t.Errorf("the client yields %s", row)
		}
	}
	if !slices.Equal(got, rows[:19]) {
		t.Errorf("got %v", got)
	}
}
