package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// script plays one step for each request, whichever of its nodes that comes to.
type script struct {
	mu       sync.Mutex
	steps    []http.HandlerFunc
	requests []*http.Request
	times    []time.Time
}

func play(t *testing.T, nodes int, config Config, steps ...http.HandlerFunc) (*Client, *script) {
	t.Parallel()
	s := &script{steps: steps}
	for range nodes {
		server := httptest.NewServer(s)
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c, s
}

func (s *script) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	if r.Method == http.MethodOptions { // It comes before a client's first write, and is no step.
		w.Header().Set(generationHeader, "1.0")
		fmt.Fprint(w, "{}")
		return
	}
	s.mu.Lock()
	step := s.steps[min(len(s.requests), len(s.steps)-1)]
	s.requests, s.times = append(s.requests, r), append(s.times, time.Now())
	s.mu.Unlock()
	step(w, r)
}

func (s *script) seen(part func(*http.Request) string) (parts []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.requests {
		parts = append(parts, part(r))
	}
	return parts
}

func refuse(status int, outcome, retryAfter string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", retryAfter)
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"code":"c%d","detail":"no","outcome":%q}`, status, outcome)
	}
}

func acknowledge(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"version":7}`) }
func hangUp(http.ResponseWriter, *http.Request)          { panic(http.ErrAbortHandler) }
func staySilent(_ http.ResponseWriter, r *http.Request)  { <-r.Context().Done() }

var oneRow = []map[string]int{{"a": 1}}

func key(r *http.Request) string { return r.Header.Get("Idempotency-Key") }

func TestEveryAttemptGoesToAnotherNodeUnderTheSameName(t *testing.T) {
	c, s := play(t, 5, Config{TryTimeout: time.Second},
		refuse(503, "not_written", "30"), refuse(504, "unknown", ""), hangUp, staySilent, acknowledge)
	if receipt, err := Append(t.Context(), c, "t", oneRow); err != nil || receipt.Version != 7 {
		t.Fatal(receipt, err)
	}
	hosts := slices.Compact(slices.Sorted(slices.Values(s.seen(func(r *http.Request) string { return r.Host }))))
	if keys := slices.Compact(s.seen(key)); len(keys) != 1 || keys[0] == "" || len(hosts) != 5 {
		t.Errorf("keys %q on nodes %q", keys, hosts)
	}
	if _, err := Append(t.Context(), c, "t", oneRow); err != nil || len(slices.Compact(s.seen(key))) != 2 {
		t.Errorf("a second write did not get a name of its own: %v", err)
	}
}

func TestRetryAfterIsHonoured(t *testing.T) {
	c, s := play(t, 1, Config{}, refuse(429, "not_written", "1"), acknowledge)
	if _, err := Append(t.Context(), c, "t", oneRow); err != nil {
		t.Fatal(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if waited := s.times[1].Sub(s.times[0]); waited < time.Second {
		t.Errorf("came back after %v", waited)
	}
}

func TestAFailureIsUnknownIfAnyAttemptMayHaveLanded(t *testing.T) {
	for name, c := range map[string]struct {
		steps   []http.HandlerFunc
		unknown bool
	}{
		"refused":             {[]http.HandlerFunc{refuse(400, "not_written", "")}, false},
		"always unavailable":  {[]http.HandlerFunc{refuse(503, "not_written", "")}, false},
		"a proxy's 503":       {[]http.HandlerFunc{refuse(503, "", "")}, true},
		"lost, then refused":  {[]http.HandlerFunc{hangUp, refuse(401, "not_written", "")}, true},
		"504, then never yes": {[]http.HandlerFunc{refuse(504, "unknown", ""), refuse(503, "not_written", "")}, true},
	} {
		t.Run(name, func(t *testing.T) {
			client, s := play(t, 2, Config{RetryFor: time.Second}, c.steps...)
			_, err := Append(t.Context(), client, "t", oneRow)
			unknown, ok := errors.AsType[*UnknownOutcomeError](err)
			if err == nil || ok != c.unknown || ok && unknown.Write.Key != s.seen(key)[0] {
				t.Errorf("got %#v", err)
			}
		})
	}
}

// stream sends lines given with spaces for line ends, and is broken off unless it is whole.
func stream(version, lines string, whole bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Turntable-Version", version)
		fmt.Fprint(w, strings.ReplaceAll(lines, " ", "\n"))
		if _ = http.NewResponseController(w).Flush(); !whole {
			hangUp(w, r)
		}
	}
}

func expectResumed(t *testing.T, s *script, rows iter.Seq2[json.RawMessage, error], want string, queries ...string) {
	t.Helper()
	var got []string
	for row, err := range rows {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, string(row))
	}
	if seen := s.seen(func(r *http.Request) string { return r.URL.RawQuery }); strings.Join(got, " ") != want || !slices.Equal(seen, queries) {
		t.Errorf("got %q by asking %q", got, seen)
	}
}

// withID is a row as a node sends it to a reader that may resume.
func withID(id int) string { return fmt.Sprintf(`{"a":%d,"_turntable_row":%d} `, id/10, id) }

func TestRowsCarryOnInTheSameVersion(t *testing.T) {
	c, s := play(t, 2, Config{},
		stream("4", withID(10)+withID(20)+`{"a":`, false), stream("4", "{", false), stream("4", withID(330)+withID(400), true))
	expectResumed(t, s, c.Rows(t.Context(), "t", Query{}), `{"a":1} {"a":2} {"a":33} {"a":40}`, "", "from_row=21&version=4", "from_row=21&version=4")
}

func TestRowsWithoutIdsAreNotResumed(t *testing.T) {
	c, _ := play(t, 2, Config{}, stream("4", `{"a":1} `, false), stream("4", `{"a":2} {"a":3} `, true))
	var got []string
	for row, err := range c.Rows(t.Context(), "t", Query{}) {
		got = append(got, fmt.Sprint(string(row), " ", err != nil))
	}
	if !slices.Equal(got, []string{`{"a":1} false`, " true"}) {
		t.Errorf("got %q", got)
	}
}

func TestFollowCarriesOnFromInsideAVersion(t *testing.T) {
	c, s := play(t, 2, Config{},
		stream("3", withID(10), true), stream("4", `2 {"_turntable_mark":4} 3 `, false), stream("9", "3 4 5 ", true))
	expectResumed(t, s, c.Follow(t.Context(), "t", Query{Limit: 5}), `{"a":1} 2 3 4 5`,
		"limit=5", "after=3&follow=true&limit=4&marks=true", "after=4&follow=true&limit=3&marks=true")
}

func TestFollowRepeatsNoRowAfterAnEarlyMark(t *testing.T) {
	c, s := play(t, 2, Config{},
		stream("3", withID(10), true), stream("9", `2 3 4 `, false), stream("9", `2 {"_turntable_mark":4} 3 `, false), stream("9", "3 4 5 ", true))
	expectResumed(t, s, c.Follow(t.Context(), "t", Query{Limit: 5}), `{"a":1} 2 3 4 5`,
		"limit=5", "after=3&follow=true&limit=4&marks=true", "after=3&follow=true&limit=4&marks=true", "after=4&follow=true&limit=3&marks=true")
	if asked := s.seen(func(r *http.Request) string { return r.Header.Get("Turntable-Early-Marks") }); asked[len(asked)-1] != "true" {
		t.Errorf("it asked for early marks with %q", asked)
	}
}

func TestFollowBeginsAfterAVersion(t *testing.T) {
	c, s := play(t, 1, Config{}, stream("3", "", true), stream("3", "1 2 ", true))
	expectResumed(t, s, c.Follow(t.Context(), "t", Query{After: 1, Limit: 2}), "1 2",
		"after=1&follow=true&limit=0", "after=1&from_row=0&limit=2&version=3")
}

func TestAResumedReadNeverStartsOver(t *testing.T) {
	c, s := play(t, 1, Config{}, stream("4", withID(0), false), refuse(400, "", ""), stream("4", withID(0), true))
	var last error
	for _, err := range c.Rows(t.Context(), "t", Query{}) {
		last = err
	}
	if asked := s.seen(func(r *http.Request) string { return r.URL.RawQuery }); Code(last) != "c400" || len(asked) != 2 {
		t.Errorf("got %v after %q", last, asked)
	}
}
