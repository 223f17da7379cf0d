package write

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
)

func TestASwapsAnswerPassesClientsWritesButNoRelay(t *testing.T) {
	b := newInbox()
	for range maxEvents {
		b.put(new(machine.Attempt), nil)
	}
	b.put(commit.Message{Kind: commit.Convoys}, nil)
	b.put(machine.Returned{Event: commit.Swapped{}}, nil)
	_, relayFirst := b.take(nil, false)[0].(commit.Message)
	if _, answerNext := b.take(nil, false)[0].(machine.Returned); !relayFirst || !answerNext {
		t.Errorf("the relay is first: %v; the answer is next: %v", relayFirst, answerNext)
	}
}

func TestUrgentEventsHoldUpOthersOnlySoLong(t *testing.T) {
	b := newInbox()
	b.put(machine.Drain{}, nil)
	for range maxPasses + 1 {
		b.put(commit.Message{Kind: commit.Forward}, nil)
		if _, ok := b.take(nil, false)[0].(machine.Drain); ok {
			return
		}
	}
	t.Error("a flood of messages keeps every other event waiting")
}

func TestAStoppedInboxNeitherBlocksNorGives(t *testing.T) {
	b, stop := newInbox(), make(chan struct{})
	close(stop)
	for range maxEvents + 1 {
		b.put(machine.Drain{}, stop)
	}
	if event := b.take(stop, false); event != nil {
		t.Errorf("it gives %T", event)
	}
}

func TestWritesThatHaveGatheredComeInOrderBeforeTheWake(t *testing.T) {
	b := newInbox()
	writes := []*machine.Attempt{{}, {}, {}}
	for _, a := range writes {
		b.writes <- a
	}
	b.put(machine.Returned{}, nil)
	b.put(commit.Wake{}, nil)
	if events := b.take(nil, true); len(events) != 1 || !isUrgent(events[0]) {
		t.Fatalf("a swap's answer comes as %v", events)
	}
	if got, want := b.take(nil, true), []machine.Event{writes[0], writes[1], writes[2], commit.Wake{}}; !slices.Equal(got, want) {
		t.Errorf("they come as %v", got)
	}
}

func TestALoneWriteAndARushOfThemWaitForNoWake(t *testing.T) {
	b, lone := newInbox(), new(machine.Attempt)
	b.writes <- lone
	if events := b.take(nil, false); len(events) != 1 || events[0] != lone || lone.Followed {
		t.Errorf("it comes as %v, and is followed: %v", events, lone.Followed)
	}
	for range maxEvents {
		b.writes <- new(machine.Attempt)
	}
	if n := len(b.take(nil, true)); n < maxRun || n > 2*maxRun {
		t.Errorf("%d come at once", n)
	}
}
