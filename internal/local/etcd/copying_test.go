package etcd_test

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
)

// tripwires is a log that calls a function when it is first told that one's words.
type tripwires map[string]func()

func (w tripwires) Write(line []byte) (int, error) {
	for words, then := range w {
		if bytes.Contains(line, []byte(words)) {
			delete(w, words)
			then()
		}
	}
	return len(line), nil
}

func TestAMemberThatReachesNoOneAsItBeginsToCopyTriesAgain(t *testing.T) {
	t.Parallel()
	all := catalog(t, 3)
	copier, copying, othersGone := all[2], make(chan struct{}), make(chan struct{})
	copier.stop()
	copier.Dir = t.TempDir()
	var failed atomic.Bool
	copier.Log = slog.New(slog.NewTextHandler(tripwires{
		"copying from the others": func() { close(copying); <-othersGone },
		"will try again":          func() { failed.Store(true) },
	}, nil))
	copier.start()
	<-copying
	all[0].stop()
	all[1].stop()
	close(othersGone)
	eventually(t, "its start has failed", func() bool { return copier.hasEnded() || failed.Load() })

	all[0].start()
	all[1].start()
	copier.await()
	copier.expect("account", "debit")
}
