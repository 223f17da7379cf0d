package write

import (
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
	_, relayFirst := b.take(nil).(commit.Message)
	if _, answerNext := b.take(nil).(machine.Returned); !relayFirst || !answerNext {
		t.Errorf("the relay is first: %v; the answer is next: %v", relayFirst, answerNext)
	}
}

func TestUrgentEventsHoldUpOthersOnlySoLong(t *testing.T) {
	b := newInbox()
	b.put(machine.Drain{}, nil)
	for range maxPasses + 1 {
		b.put(commit.Message{Kind: commit.Forward}, nil)
		if _, ok := b.take(nil).(machine.Drain); ok {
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
	if event := b.take(stop); event != nil {
		t.Errorf("it gives %T", event)
	}
}
