package machine

import (
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// newWriter is incarnation 1 with a write that it has taken in epoch 1. Its peer holds the turn.
func newWriter() (*lone, *Attempt) {
	l, status := newLone(), statusOf(1, 1, 2)
	l.writes = hanging // The test answers first.
	a := &Attempt{Entry: commit.Entry{Table: table.DefaultGroups, Change: table.Change{Kind: table.Append}}, Rows: []byte("rows")}
	for _, event := range []Event{status, claim(2, 1), a} {
		l.step(event)
	}
	return l, a
}

// uploadIn ends the upload that is under way with a pack of an epoch, and returns what is then forwarded.
func (l *lone) uploadIn(pack table.Epoch) (forwarded []commit.Entry) {
	l.wait(member.TickInterval)
	puts := logged[upload.Put](l)
	clear(l.replies)
	l.log, l.writes = nil, prompt
	for _, put := range puts {
		l.step(upload.Stored{Pack: put.Pack, Object: table.PackPrefixOf(pack) + "a"})
	}
	for _, sent := range logged[Send](l) {
		forwarded = append(forwarded, sent.Entries...)
	}
	return forwarded
}

// hearOf gives the holder's answer to a write.
func (l *lone) hearOf(e commit.Entry, outcome commit.Outcome) {
	l.step(commit.Message{From: 2, To: 1, Kind: commit.Results, Results: []commit.Result{{Attempt: e.Write.Attempt, Outcome: outcome}}})
}

// waitInTouch waits while the holder keeps saying that it is at work.
func (l *lone) waitInTouch(d time.Duration) {
	for range d / time.Second {
		l.wait(time.Second)
		l.step(commit.Message{From: 2, To: 1, Kind: commit.Results})
	}
}

// A starved origin takes a write in epoch 1, and its uploader names the pack after the epoch that it knows.
func TestAWriteIsCommittedThoughItsOriginIsEpochsBehind(t *testing.T) {
	for _, c := range []struct {
		pack      table.Epoch
		committed bool
	}{
		{2, true},
		{3, true},
		{1 + table.RequestEpochs, false},
	} {
		l, a := newWriter()
		if got := len(l.uploadIn(c.pack)) == 1; got != c.committed || errors.Is(a.Err, errNotStored) == got {
			t.Errorf("%+v: committed is %v, with the error %v", c, got, a.Err)
		}
	}
}

func TestAWriteThatOutlastsItsPackStartsAnew(t *testing.T) {
	outlast := func(meanwhile ...Event) (*lone, *Attempt, commit.Entry) {
		l, a := newWriter()
		first := l.uploadIn(1)[0]
		l.waitInTouch(8 * time.Second)
		for _, event := range append(meanwhile, commit.EpochSeen{Epoch: 1 + table.OpenEpochs}) {
			l.step(event)
		}
		l.log, l.writes = nil, hanging
		l.hearOf(first, commit.NotWritten)
		return l, a, first
	}

	l, a, first := outlast()
	check(t, len(l.answered) == 0, "it is refused")
	second := l.uploadIn(4)[0]
	check(t, second.Epoch == 4 && second.Write.Attempt != first.Write.Attempt && second.Write.Name == second.Write.Attempt.Name(), "it is no new attempt")
	l.hearOf(second, commit.Landed)
	check(t, len(l.answered) == 1 && a.Result.Outcome == commit.Landed, "it is not acknowledged")

	l, a, _ = outlast()
	l.uploadIn(4)
	l.waitInTouch(13 * time.Second)
	check(t, a.Result.Outcome == commit.Unknown, "it has got a new deadline")

	_, a, _ = outlast(commit.Message{From: 2, To: 1, Kind: commit.Backlog, Tables: []table.ID{table.DefaultGroups}})
	check(t, a.Result.Outcome == commit.Backlogged, "its client is not told that the table is full")
}
