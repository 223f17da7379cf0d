package neighbours

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

const row = `{"c0":"x"}` + "\n"

// noise returns rows of about this size that do not compress.
func noise(size int) string {
	var b strings.Builder
	for b.Len() < size {
		fmt.Fprintf(&b, `{"c0":"%s%s%s%s"}`+"\n", rand.Text(), rand.Text(), rand.Text(), rand.Text())
	}
	return b.String()
}

// prepare calls do for each number below n, many at a time.
func (s *street) prepare(n, atOnce int, do func(i int) cluster.Answer) {
	var g errgroup.Group
	g.SetLimit(atOnce)
	for i := range n {
		g.Go(func() error {
			a := do(i)
			for ; a.Status == http.StatusTooManyRequests; a = do(i) {
				time.Sleep(200 * time.Millisecond)
			}
			if a.Status/100 != 2 {
				return fmt.Errorf("in preparation: %v", a)
			}
			return nil
		})
	}
	if err := g.Wait(); err != nil {
		s.t.Fatal(err)
	}
}

func TestAFloodOfOneTable(t *testing.T) {
	s := start(t, up.Config{})
	s.create("flooded", 2)
	body := noise(4000)
	s.beside("200", func() { s.loops(4000, func(int) { s.send(http.MethodPost, rowsOf("flooded"), body) }) })
}

func TestAFloodOfOneTableWithTheDepotsOwnToken(t *testing.T) {
	s := start(t, up.Config{})
	s.create("flooded", 2)
	for i := range s.depots {
		s.depots[i] = s.caller(s.neighbour.Token)
	}
	body := noise(4000)
	s.beside("200", func() { s.loops(4000, func(int) { s.send(http.MethodPost, rowsOf("flooded"), body) }) })
}

func TestOneTokenOnManyTables(t *testing.T) {
	const tables = 400
	s := start(t, up.Config{})
	s.prepare(tables, 4, func(i int) cluster.Answer {
		return s.neighbour.Call(http.MethodPut, fmt.Sprint("/v1/tables/t", i), columns(2))
	})
	body := noise(4000)
	s.beside("200", func() {
		s.loops(4000, func(n int) { s.send(http.MethodPost, rowsOf(fmt.Sprint("t", n%tables)), body) })
	})
}

func TestOldKeysReplayedToATableWhoseGetsAreSlow(t *testing.T) {
	const keys = 20_000
	s := start(t, up.Config{})
	s.create("replayed", 2)
	replay := func(i int) []string { return []string{"Idempotency-Key", fmt.Sprint(i % keys)} }
	s.prepare(keys, 400, func(i int) cluster.Answer {
		return s.neighbour.Call(http.MethodPost, rowsOf("replayed"), row, replay(i)...)
	})
	cluster.Eventually(t, 2*time.Minute, func() error {
		if !strings.Contains(s.neighbour.Call(http.MethodGet, "/v1/tables/replayed/versions", "").Body, `"checkpoint"`) {
			return fmt.Errorf("there is no checkpoint")
		}
		return nil
	})
	// After the restart the nodes must fetch its dedup index. No other table has anything to fetch.
	s.behind(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/tables/") {
			select {
			case <-time.After(3 * time.Second):
			case <-r.Context().Done():
			}
		}
		next.ServeHTTP(w, r)
	})
	s.beside("sent", func() {
		s.loops(900, func(n int) {
			s.note("sent")
			s.send(http.MethodPost, rowsOf("replayed"), row, replay(n)...)
		})
	})
}

// link is a body that shares a rate with all others, as TCP connections share a link.
type link struct {
	io.ReadCloser
	*rate.Limiter
}

func (l link) Read(p []byte) (int, error) {
	n, err := l.ReadCloser.Read(p[:min(len(p), 16<<10)])
	time.Sleep(l.ReserveN(time.Now(), n).Delay())
	return n, err
}

func TestLargeBodiesOnASlowStoreLink(t *testing.T) {
	s := start(t, up.Config{})
	s.create("bulky", 2)
	bytes := rate.NewLimiter(20e6, 64<<10)
	s.behind(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		r.Body = link{r.Body, bytes}
		next.ServeHTTP(w, r)
	})
	body := noise(1e6)
	s.beside("200", func() { s.loops(64, func(int) { s.send(http.MethodPost, rowsOf("bulky"), body) }) })
}

func TestBadRowsToAWideTable(t *testing.T) {
	s := start(t, up.Config{})
	s.create("wide", 1000)
	s.beside("400", func() { s.loops(900, func(int) { s.send(http.MethodPost, rowsOf("wide"), `{"bad":1}`+"\n") }) })
}

func TestThreeWritesInTenAreRepeats(t *testing.T) {
	s := start(t, up.Config{})
	s.create("repeated", 2)
	s.beside("200", func() {
		s.loops(900, func(n int) { s.send(http.MethodPost, rowsOf("repeated"), row, "Idempotency-Key", fmt.Sprint(n*7/10)) })
	})
}

func TestGzipThatIsSlowToDecompress(t *testing.T) {
	s := start(t, up.Config{})
	s.create("zipped", 2)
	body := strings.Repeat(gzipped(""), 200_000) + gzipped(row)
	s.beside("200", func() {
		s.loops(64, func(int) { s.send(http.MethodPost, rowsOf("zipped"), body, "Content-Encoding", "gzip") })
	})
}

func TestBodiesOfMostlyNulls(t *testing.T) {
	s := start(t, up.Config{})
	s.create("wide", 1000)
	body := strings.Repeat("{}\n", 5000)
	s.beside("200", func() { s.loops(600, func(int) { s.send(http.MethodPost, rowsOf("wide"), body) }) })
}

func TestBodiesThatNeverEnd(t *testing.T) {
	s := start(t, up.Config{})
	s.create("slow", 2)
	part := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 1000000\r\n\r\n%s",
		rowsOf("slow"), s.neighbour.Token, noise(200_000))
	s.beside("sent", func() {
		s.loops(3000, func(n int) {
			if conn := s.dial(s.address(n)); conn != nil {
				defer conn.Close()
				_, _ = io.WriteString(conn, part)
				s.note("sent")
				_, _ = io.Copy(io.Discard, conn)
				time.Sleep(time.Second)
			}
		})
	})
}

func TestCreatingAndDroppingTables(t *testing.T) {
	s := start(t, up.Config{})
	wide := columns(200)
	s.beside("201", func() {
		s.loops(200, func(n int) {
			s.send(http.MethodPut, fmt.Sprint("/v1/tables/t", n), wide)
			s.send(http.MethodDelete, fmt.Sprint("/v1/tables/t", n), "")
		})
	})
}
