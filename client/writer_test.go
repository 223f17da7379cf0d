package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	landedLine  = `{"status":200,"version":7}`
	busyLine    = `{"status":503,"code":"unavailable","outcome":"not_written"}`
	unknownLine = `{"status":504,"code":"outcome_unknown","outcome":"unknown"}`
	badLine     = `{"status":400,"code":"invalid_request","outcome":"not_written"}`
)

func answerLines(lines ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, strings.Join(lines, "\n")) }
}

// ends sends n writes as one bundle, and says how each has ended.
func ends(t *testing.T, c *Client, n int) (ends []string) {
	w := c.NewWriter(WriterConfig{Linger: time.Hour})
	var all []*Pending
	for range n {
		p, err := AppendTo(t.Context(), w, "t", oneRow)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, p)
	}
	if err := w.Close(t.Context()); err == nil {
		t.Error("Close hid that a write had failed")
	}
	for _, p := range all {
		_, err := p.Wait()
		if unknown, ok := errors.AsType[*UnknownOutcomeError](err); ok && unknown.Write.Key != "" && unknown.Write.Body != nil {
			ends = append(ends, "unknown")
		} else {
			ends = append(ends, Code(err))
		}
	}
	return ends
}

func TestEachWriteOfABundleEndsByItself(t *testing.T) {
	c, _ := play(t, 2, Config{RetryFor: 3 * time.Second},
		answerLines(landedLine, busyLine, unknownLine, badLine, unknownLine, busyLine),
		answerLines(landedLine, badLine, busyLine, busyLine), answerLines(busyLine, busyLine))
	if got, want := ends(t, c, 6), []string{"", "", "unknown", "invalid_request", "unknown", "unavailable"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAnAnswerThatLacksALineLeavesEveryWriteInDoubt(t *testing.T) {
	c, _ := play(t, 2, Config{}, answerLines(landedLine), answerLines(badLine, landedLine))
	if got, want := ends(t, c, 2), []string{"unknown", ""}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAFullWriterMakesItsCallerWait(t *testing.T) {
	goOn := make(chan struct{})
	c, _ := play(t, 1, Config{}, func(w http.ResponseWriter, r *http.Request) { <-goOn; answerLines(landedLine)(w, r) })
	w := c.NewWriter(WriterConfig{MaxBytes: 1})
	_, first := AppendTo(t.Context(), w, "t", oneRow)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, second := AppendTo(ctx, w, "t", oneRow)
	close(goOn)
	_, third := AppendTo(t.Context(), w, "t", oneRow)
	closed := w.Close(t.Context())
	_, fourth := AppendTo(t.Context(), w, "t", oneRow)
	if errors.Join(first, third, closed) != nil || !errors.Is(second, context.DeadlineExceeded) || !errors.Is(fourth, ErrWriterClosed) {
		t.Error(first, second, third, closed, fourth)
	}
}

func TestWritesGoOnGatheringWhileEveryPlaceIsTaken(t *testing.T) {
	c, _ := play(t, 1, Config{}, answerLines(landedLine, landedLine, landedLine))
	w := c.NewWriter(WriterConfig{Linger: time.Microsecond})
	for range bundlesAtOnce {
		w.places <- struct{}{}
	}
	var last *Pending
	for range 3 {
		last, _ = AppendTo(t.Context(), w, "t", oneRow)
		time.Sleep(10 * time.Millisecond)
	}
	<-w.places
	if _, err := last.Wait(); err != nil {
		t.Errorf("the three writes did not share one request: %v", err)
	}
}
