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

// answer is how one direction of a store answers.
type answer struct {
	after time.Duration
	err   error
}

// These take as long as the real client does.
var (
	prompt  = answer{}
	failing = answer{300 * time.Millisecond, errors.New("503")}
	hanging = answer{4 * time.Second, errors.New("timed out")}
)

// lone is a member without peers, in virtual time.
type lone struct {
	*Machine
	slowToConfirm bool // the test answers each Confirm itself
	clock         time.Duration
	reads, writes answer
	replies       map[time.Duration][]Event
	answered      []*Attempt
	log           []Effect
}

func newLone() *lone {
	l := &lone{Machine: New(Config{Commit: commit.Config{Mode: commit.Shared}, Upload: upload.Config{Self: "self"}}), replies: map[time.Duration][]Event{}}
	l.step(commit.EpochSeen{Epoch: 1})
	l.step(member.Changed{Status: member.Status{Self: 1, View: member.View{ID: 1, Issued: 1, Members: []member.Member{{Incarnation: 1, Address: "self"}}}}})
	l.wait(member.TickInterval) // The next probe is now as far off as it can be.
	return l
}

func (l *lone) step(event Event) {
	reply := func(a answer, e Event) { l.replies[l.clock+a.after] = append(l.replies[l.clock+a.after], e) }
	var confirms []Confirm
	for _, effect := range l.Step(commit.Now{Monotonic: l.clock}, event) {
		l.log = append(l.log, effect)
		switch e := effect.(type) {
		case Probe:
			a := map[bool]answer{false: l.reads, true: l.writes}[e.Write]
			reply(a, Probed{e, a.err})
		case upload.Put:
			reply(l.writes, upload.Stored{Pack: e.Pack, Object: map[bool]string{true: table.PackPrefixOf(1) + "a"}[l.writes.err == nil]})
		case Confirm:
			confirms = append(confirms, e)
		case *Attempt:
			l.answered = append(l.answered, e)
		}
	}
	for _, c := range confirms {
		if !l.slowToConfirm {
			l.step(Confirmed{Confirm: c})
		}
	}
}

func (l *lone) wait(d time.Duration) {
	for end := l.clock + d; l.clock < end; {
		l.clock += member.TickInterval
		l.step(upload.Tick{})
		for i := 0; i < len(l.replies[l.clock]); i++ {
			l.step(l.replies[l.clock][i])
		}
	}
}

func TestALostStoreIsNoticedWithinFiveSecondsAndItsReturnWithinOne(t *testing.T) {
	l := newLone()
	l.reads, l.writes = hanging, hanging
	l.wait(4 * time.Second)
	if l.Ready() == nil {
		t.Fatal("4 s after the store was lost, the node still takes writes")
	}
	l.wait(4 * time.Second)
	l.reads, l.writes = prompt, prompt
	l.wait(time.Second)
	if l.Ready() != nil {
		t.Error("a second after the store came back, the node still waits for a probe that was lost")
	}
}

func TestANodeThatUploadsNothingNoticesAFailingStoreWithinTwoSeconds(t *testing.T) {
	l := newLone()
	l.reads, l.writes = failing, failing
	l.wait(2 * time.Second)
	if l.Ready() == nil {
		t.Error("it is still ready")
	}
}

func TestAWorkingDirectionDoesNotExcuseTheOther(t *testing.T) {
	for _, broken := range []answer{failing, hanging} {
		for _, reads := range []bool{false, true} {
			l := newLone()
			if reads {
				l.reads = broken
			} else {
				l.writes = broken
			}
			l.step(&Attempt{Rows: []byte("rows")})
			l.wait(4 * time.Second)
			for range 100 {
				if l.Ready() == nil || l.fitness.own == Fit || !reads && len(l.answered) != 1 {
					t.Fatalf("reads %v, %v: at %v it is %d, %v, with %d answers", reads, broken.err, l.clock, l.fitness.own, l.Ready(), len(l.answered))
				}
				l.wait(member.TickInterval)
			}
		}
	}
}

func TestSlowReadsAloneMoveNoTurnAndRefuseNoWrite(t *testing.T) {
	l := newLone()
	for range 100 {
		l.store.reads.began() // a read of one object, which never ends
		l.wait(member.TickInterval)
		if l.fitness.own != Fit {
			t.Fatal("the store answers probes, but is doubted")
		}
	}
	l.reads = hanging
	l.store.reads.began()
	l.wait(600 * time.Millisecond)
	if l.fitness.own == Fit {
		t.Error("a holder whose read and probe both hang keeps its turns")
	}
}

func TestASlowStoreIsWaitedForAndItsLossIsStillNoticedInTime(t *testing.T) {
	for _, delay := range []time.Duration{2500 * time.Millisecond, 5 * time.Second, 20 * time.Second} {
		l, slow := newLone(), answer{after: delay}
		l.reads, l.writes = slow, slow
		l.step(&Attempt{Rows: []byte("rows")})
		l.wait(3*delay + time.Minute) // A rest must not make the node forget.
		write := &Attempt{Rows: []byte("rows")}
		l.step(write)
		for end := l.clock + 2*delay; l.clock < end; l.wait(member.TickInterval) {
			if l.Ready() != nil || write.Err != nil || l.fitness.own != Unfit {
				t.Fatalf("%v slow: the node is %d, %v, and the write has %v", delay, l.fitness.own, l.Ready(), write.Err)
			}
		}
		if write.Write.File.Object == "" {
			t.Errorf("%v slow: the write was not uploaded", delay)
		}
		l.reads, l.writes = answer{after: time.Hour}, answer{after: time.Hour}
		clear(l.replies)
		if l.wait(4 * time.Second); l.Ready() == nil {
			t.Errorf("%v slow: 4 s after the store stopped, the node still takes writes", delay)
		}
		l.reads, l.writes = prompt, prompt
		if l.wait(time.Second); l.fitness.own != Fit {
			t.Errorf("%v slow: the node is not fit a second after the store became quick", delay)
		}
	}
}
