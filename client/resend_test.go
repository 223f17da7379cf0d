package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// nodesAhead is how far the nodes' clocks are ahead of the sender's.
const nodesAhead = time.Hour

func nodesNow() time.Time { return time.Now().Add(nodesAhead) }

// landing returns a client of a cluster in some epoch, which lands every request's one write.
func landing(t *testing.T, epoch int) *Client { return landingIn(t, &epoch) }

// landingIn is landing for a cluster whose epoch changes.
func landingIn(t *testing.T, epoch *int) *Client {
	c, err := New(Config{URLs: []string{"http://node"}, HTTPClient: &http.Client{Transport: answering(func(w http.ResponseWriter) {
		w.Header().Set(epochHeader, fmt.Sprint(*epoch))
		w.Header().Set(generationHeader, "1.0")
		fmt.Fprintln(w, strings.Replace(landedLine, "}", fmt.Sprintf(`,"resend":"1.0~r5-0-1-%d"}`, nodesNow().UnixMilli()), 1))
	})}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

type answering func(http.ResponseWriter)

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	a(recorder)
	answer := recorder.Result()
	answer.Request = r
	return answer, nil
}

// writeEach makes n writes, each a pause after the one before.
func writeEach(t *testing.T, w *Writer, n int, pause time.Duration, write Write) {
	for range n {
		time.Sleep(pause)
		write.Body = []byte("{}\n")
		if _, err := w.Write(t.Context(), "t", write); err != nil || w.Flush(t.Context()) != nil {
			t.Fatal(err)
		}
	}
}

func TestResendSaysWhenItLacksWrites(t *testing.T) {
	for name, test := range map[string]struct {
		config WriterConfig
		write  Write
		epoch  int // of the second cluster
		landed int
		err    error
	}{
		"all are kept":         {WriterConfig{Keep: time.Minute}, Write{}, 1, 30, nil},
		"too old":              {WriterConfig{Keep: 10 * time.Second}, Write{}, 1, 11, ErrNotKept},
		"too many bytes":       {WriterConfig{Keep: time.Minute, KeepBytes: 5 * (writeCost + 3)}, Write{}, 1, 5, ErrNotKept},
		"keys are forgotten":   {WriterConfig{Keep: time.Minute}, Write{}, 2 + keyEpochs, 0, ErrNotKept},
		"sequences never are ": {WriterConfig{Keep: time.Minute}, Write{Producer: "p", Sequence: 1}, 2 + keyEpochs, 30, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, from := landing(t, 1).NewWriter(test.config), nodesNow()
				writeEach(t, w, 30, time.Second, test.write)
				if sent, err := w.Resend(t.Context(), from, landing(t, test.epoch)); sent.Landed != test.landed || !errors.Is(err, test.err) {
					t.Errorf("got %+v and %v, want %d and %v", sent, err, test.landed, test.err)
				}
				time.Sleep(2 * time.Hour) // for the writers' timers
			})
		})
	}
}

func TestAnOutageDropsNoKeptWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := landing(t, 1).NewWriter(WriterConfig{Keep: time.Minute})
		writeEach(t, w, 100, time.Second, Write{})
		from := nodesNow().Add(-19 * time.Second)
		writeEach(t, w, 1, 15*time.Minute, Write{})
		if sent, err := w.Resend(t.Context(), from, nil); sent.Landed != 21 || err != nil {
			t.Errorf("got %+v and %v, want the 20 writes from before the outage, and the one after it", sent, err)
		}
		time.Sleep(2 * time.Hour)
	})
}

func TestAWriteAfterAQuietHourIsResent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch := 1
		w := landingIn(t, &epoch).NewWriter(WriterConfig{Keep: time.Minute})
		writeEach(t, w, 1, 0, Write{})
		time.Sleep(time.Hour)
		from := nodesNow()
		epoch += 120
		writeEach(t, w, 1, 0, Write{})
		if sent, err := w.Resend(t.Context(), from, nil); sent.Landed != 1 || err != nil {
			t.Errorf("got %+v and %v, want the write that was just made", sent, err)
		}
		time.Sleep(2 * time.Hour)
	})
}

func TestALostKeyAgesFromWhenItIsResent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch := 500
		w, from := landingIn(t, &epoch).NewWriter(WriterConfig{Keep: time.Minute}), nodesNow()
		writeEach(t, w, 1, 0, Write{})
		epoch = 10 // of an old copy
		if sent, err := w.Resend(t.Context(), from, nil); sent.Landed != 1 || err != nil {
			t.Errorf("got %+v and %v after the promotion", sent, err)
		}
		epoch += keyEpochs + 1
		if sent, err := w.Resend(t.Context(), from, nil); sent.Landed != 0 || !errors.Is(err, ErrNotKept) {
			t.Errorf("got %+v and %v once the new cluster may have forgotten the key", sent, err)
		}
		time.Sleep(2 * time.Hour)
	})
}

// A node of an earlier release gives no time, and ignores all but the generation in what a write says of its first landing.
func TestAWriteWithoutAResendIsAlwaysSentAndNeverStartsAnew(t *testing.T) {
	for name, write := range map[string]Write{"in a bundle": {}, "alone": {Divert: true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				altered, posts := false, 0
				c, err := New(Config{URLs: []string{"http://node"}, HTTPClient: &http.Client{Transport: roundTrip(func(w http.ResponseWriter, r *http.Request) {
					w.Header().Set(generationHeader, "1.0")
					if !altered || r.Method != http.MethodPost {
						fmt.Fprintln(w, landedLine)
						return
					}
					if posts++; write.Divert {
						w.Header().Set("Content-Type", "application/problem+json")
						w.WriteHeader(http.StatusConflict)
					}
					fmt.Fprintln(w, `{"status":409,"code":"table_altered","outcome":"not_written"}`)
				})}})
				if err != nil {
					t.Fatal(err)
				}
				w := c.NewWriter(WriterConfig{Keep: time.Minute})
				writeEach(t, w, 1, 0, write)
				altered = true
				if sent, err := w.Resend(t.Context(), nodesNow(), nil); sent != (Resent{}) || Code(err) != "table_altered" || posts != 1 {
					t.Errorf("got %+v and %v after %d attempts, want one that is refused", sent, err, posts)
				}
				time.Sleep(2 * time.Hour)
			})
		})
	}
}

type roundTrip func(http.ResponseWriter, *http.Request)

func (f roundTrip) RoundTrip(r *http.Request) (*http.Response, error) {
	return answering(func(w http.ResponseWriter) { f(w, r) }).RoundTrip(r)
}

func TestWritesAreSentAgainInTheOrderOfTheirVersions(t *testing.T) {
	var writes []*keptWrite
	for _, w := range []struct {
		name                         string
		table, version, taken, ended int64
	}{{"quick", 2, 1, 0, 2}, {"slow", 1, 12, 1, 6}, {"overtakes", 1, 11, 3, 8}, {"last", 2, 2, 9, 10}} {
		generation := fmt.Sprintf("%d.0~r1-0-%d-1", w.table, w.version)
		writes = append(writes, &keptWrite{table: w.name, write: Write{Generation: generation}, taken: time.Unix(w.taken, 0), acknowledged: time.Unix(w.ended, 0)})
	}
	var got []string
	for sortAsLanded(writes); len(writes) > 0; writes, got = writes[concurrent(writes):], append(got, "|") {
		for _, k := range writes[:concurrent(writes)] {
			got = append(got, k.table)
		}
	}
	if want := "quick | overtakes slow | last |"; strings.Join(got, " ") != want {
		t.Errorf("the waves are %v, want %s", got, want)
	}
}
