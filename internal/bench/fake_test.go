package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// fake is a whole cluster behind one mutex, with one table. It keeps every promise, but for
// the bug that is planted in it, which strikes once, at the write numbered victim.
type fake struct {
	bug string

	mu       sync.Mutex
	writes   int
	scraped  []int // what writes was at each request for the metrics
	versions []history.Version
	bodies   [][]byte
	landed   map[string]int
	spare    int    // an empty version, for a later write to slip into
	late     string // that write's key
	// readBack says that a client has ended a write above the spare. mayLand says that the late write has been refused since then.
	readBack, mayLand bool
}

const victim = 100

func startFake(t *testing.T, bug string) []Node { return (&fake{bug: bug}).start(t) }

func (f *fake) start(t *testing.T) []Node {
	f.landed = map[string]int{}
	mux := http.NewServeMux()
	handle := func(pattern string, h func(http.ResponseWriter, *http.Request, []byte)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			f.mu.Lock()
			defer f.mu.Unlock()
			h(w, r, body)
		})
	}
	handle("/v1/tables/{table}", func(w http.ResponseWriter, _ *http.Request, _ []byte) {
		fmt.Fprintf(w, `{"version": %d}`, len(f.versions))
	})
	handle("GET /v1/tables", func(w http.ResponseWriter, _ *http.Request, _ []byte) { fmt.Fprint(w, `{"tables": []}`) })
	handle("POST /v1/tables/{table}/rows", f.write)
	mux.HandleFunc("GET /v1/tables/{table}/rows", func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("follow") != "" {
			f.follow(w, r)
			return
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if after, _ := strconv.Atoi(r.FormValue("after")); f.spare > 0 && after >= f.spare {
			f.readBack = true
		}
		f.read(w, r)
	})
	handle("GET /v1/tables/{table}/versions", func(w http.ResponseWriter, r *http.Request, _ []byte) {
		after, _ := strconv.Atoi(r.FormValue("after"))
		versions := f.versions[after:]
		if limit, err := strconv.Atoi(r.FormValue("limit")); err == nil {
			versions = versions[:min(limit, len(versions))]
		}
		for _, v := range versions {
			_ = json.NewEncoder(w).Encode(v)
		}
	})
	handle("GET /metrics", func(w http.ResponseWriter, _ *http.Request, _ []byte) {
		fmt.Fprintf(w, "# HELP\nturntable_store_requests_total{method=\"PUT\"} %d\n", f.writes)
		fmt.Fprintf(w, "turntable_store_requests_total{method=\"LIST\"} %d\n", 1e6+f.writes)
		f.scraped = append(f.scraped, f.writes)
		if f.bug == "claim left" {
			fmt.Fprintln(w, "turntable_open_claims 1")
		}
	})
	var nodes []Node
	for i := range 2 {
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		nodes = append(nodes, Node{Name: fmt.Sprint("node-", i+1), URL: server.URL})
	}
	return nodes
}

func (f *fake) append(body []byte, writes ...history.Entry) int {
	n := uint64(len(f.versions))
	f.versions = append(f.versions, history.Version{
		Version: n + 1, Parent: n, Kind: "append", Ticket: fmt.Sprint(n, ".1"), Node: "node-1", Writes: writes,
	})
	f.bodies = append(f.bodies, body)
	return len(f.versions)
}

func (f *fake) write(w http.ResponseWriter, r *http.Request, body []byte) {
	key := r.Header.Get("Idempotency-Key")
	if key == "" {
		key = r.Header.Get("Turntable-Producer") + "/" + r.Header.Get("Turntable-Sequence")
	}
	entry := history.Entry{Key: key, Rows: int64(bytes.Count(body, []byte("\n")))}
	answer := func(version int, duplicate bool) {
		fmt.Fprintf(w, `{"table": %q, "version": %d, "rows": %d, "duplicate": %v}`, r.PathValue("table"), version, entry.Rows, duplicate)
	}
	refuse := func(status int, outcome string) {
		w.Header().Set("Retry-After", "0")
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"outcome": %q}`, outcome)
	}
	if version, ok := f.landed[key]; ok {
		answer(version, f.bug != "repeat called new")
		return
	}
	if f.writes++; f.writes == 1 {
		f.spare = f.append(nil)
	}
	bug := ""
	if f.writes == victim {
		bug = f.bug
	}
	if bug == "reordered" {
		f.late = key
	}
	switch {
	case key == f.late && !f.mayLand: // On a slow machine it might have begun before any other had ended.
		f.mayLand = f.readBack
		fallthrough
	case f.writes%10 == 3:
		refuse(http.StatusTooManyRequests, "not_written")
		return
	case bug == "conflict":
		refuse(http.StatusConflict, "not_written")
		return
	case bug == "lost":
		f.landed[key] = f.append(nil) // or a repeat of the write would mend the loss
		answer(f.landed[key], false)
		return
	case key == f.late:
		f.versions[f.spare-1].Writes, f.bodies[f.spare-1], f.landed[key] = []history.Entry{entry}, body, f.spare
		answer(f.spare, false)
		return
	case bug == "doubled":
		f.append(body, entry)
	case bug == "rows doubled":
		body = append(body, body...)
	case bug == "partial":
		_, body, _ = bytes.Cut(body, []byte("\n"))
	case bug == "damaged":
		body = bytes.Replace(body, []byte(`"depot":`), []byte(`"depot":9`), 1)
	}
	version := f.append(body, entry)
	f.landed[key] = version
	switch {
	case bug == "gap":
		f.versions[version-1].Parent--
	case bug == "ticket falls":
		f.versions[version-1].Ticket = "0.1"
	case bug == "misplaced":
		version--
	case f.bug == "refused lands" && f.writes%10 == 5:
		refuse(http.StatusServiceUnavailable, "not_written")
		return
	case f.writes%10 == 7:
		refuse(http.StatusGatewayTimeout, "unknown")
		return
	}
	answer(version, false)
}

func (f *fake) read(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.Atoi(r.FormValue("after"))
	version, err := strconv.Atoi(r.FormValue("version"))
	if err != nil {
		if version = len(f.versions); f.bug == "stale" {
			version = after
		}
	}
	w.Header().Set("Turntable-Version", strconv.Itoa(version))
	for _, body := range f.bodies[after:version] {
		_, _ = w.Write(body)
	}
}

func (f *fake) follow(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.Atoi(r.FormValue("after"))
	for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
		f.mu.Lock()
		bodies := slices.Clone(f.bodies)
		f.mu.Unlock()
		if w.Header().Set("Turntable-Version", strconv.Itoa(len(bodies))); f.bug == "stale first answer" {
			w.Header().Set("Turntable-Version", "0")
		}
		for ; after < len(bodies); after++ {
			text := fmt.Sprintf("%s%s%d}\n", bodies[after], markPrefix, after+1)
			switch {
			case after != victim/2:
			case f.bug == "follower misses a row":
				_, text, _ = strings.Cut(text, "\n")
			case f.bug == "mark too early":
				text = fmt.Sprintf("%s%d}\n%s", markPrefix, after+1, bodies[after])
			case f.bug == "follower ended":
				return
			case f.bug == "stale first answer" && r.FormValue("after") == "0":
				panic(http.ErrAbortHandler)
			}
			_, _ = io.WriteString(w, text)
		}
		w.(http.Flusher).Flush()
	}
}
