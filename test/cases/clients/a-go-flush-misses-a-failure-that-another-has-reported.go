//go:build cases

// package: client

// docs/writing.md lets goroutines share a Writer. One's write fails, another's Flush reports that, and the first one's Flush then succeeds.
package client

import "testing"

func TestCaseAFlushReportsItsOwnGoroutinesFailure(t *testing.T) {
	c, _ := play(t, 1, Config{}, answerLines(badLine))
	w, others := c.NewWriter(WriterConfig{}), make(chan error)
	if _, err := AppendTo(t.Context(), w, "t", oneRow); err != nil {
		t.Fatal(err)
	}
	go func() { others <- w.Flush(t.Context()) }()
	if err := <-others; Code(err) != "invalid_request" {
		t.Fatalf("the other Flush gave %v", err)
	}
	if err := w.Flush(t.Context()); Code(err) != "invalid_request" {
		t.Errorf("the Flush of the goroutine whose write failed gave %v", err)
	}
}
