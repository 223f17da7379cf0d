package table

import (
	"testing"
	"time"
)

func TestExpiryIsHeldWhileTheClocksHaveOutrunTheEpochs(t *testing.T) {
	const day = 24 * time.Hour
	jump := Retention{Keep: 12 * time.Hour}.ClockJump()
	var trusted ExpiryClock
	var epoch Epoch
	var right time.Duration
	for _, step := range []struct {
		name               string
		epochs, every      Epoch
		epochTakes, offset time.Duration
		held               bool
	}{
		{"a month of late epochs", 86400, 45, 37 * time.Second, 0, false},
		{"a stop of an hour", 2880, 45, EpochLength, time.Hour, false},
		{"a month with the clocks a day ahead", 86400, 1, EpochLength, time.Hour + day, true},
		{"the clocks are put right", 2880, 45, EpochLength, 0, false},
		{"the clocks go back", 2880, 45, EpochLength, -day, false},
		{"and forward again", 1, 1, EpochLength, 0, true},
	} {
		for range step.epochs / step.every {
			epoch, right = epoch+step.every, right+time.Duration(step.every)*step.epochTakes
			least := time.Duration(epoch-trusted.Epoch) * EpochLength
			trusted = trusted.Then(ExpiryClock{Epoch: epoch, Time: (right + step.offset).Microseconds()}, least, least*5/4, jump)
			if trusted.Held != step.held {
				t.Fatalf("%s: in epoch %d the reading is %+v", step.name, epoch, trusted)
			}
		}
	}
}

func TestTheStoredFormOfAnExpiryClock(t *testing.T) {
	const golden = `{"rules":3,"epoch":70,"time":1800000000000000,"held":true}`
	want, root := ExpiryClock{Rules: 3, Epoch: 70, Time: 18e14, Held: true}, Root{Rules: 3, Retention: Retention{Field: 1, Keep: time.Hour}}
	if got, ok := ParseExpiryClock([]byte(golden), &root); !ok || got != want || string(want.Setting()) != golden {
		t.Errorf("it is read as %+v, and written as %s", got, want.Setting())
	}
	root.Rules++
	if got, ok := ParseExpiryClock([]byte(golden), &root); ok || got.Held {
		t.Error("it holds a later rule back")
	}
}

func TestAJumpIsNoticedHoweverOldTheTrustedReadingIs(t *testing.T) {
	for _, keep := range []time.Duration{time.Minute, 90 * 24 * time.Hour} {
		jump := Retention{Keep: keep}.ClockJump()
		for ran := time.Duration(0); ran <= jump; ran += jump / 10 {
			for gain, held := range map[time.Duration]bool{jump - time.Second: false, jump + time.Second: true} {
				if got := (ExpiryClock{}).Then(ExpiryClock{Time: (ran + gain).Microseconds()}, ran, ran*13/10, jump); got.Held != held {
					t.Errorf("with keep of %v, a gain of %v after %v gives %+v", keep, gain, ran, got)
				}
			}
		}
	}
}

// No node has seen the step, so it looks like a stop. See journal/r6-small-jumps-expired-rows-early.md.
func TestAClockThatIsSetWhileTheOwnerIsDownIsExpectedToExpireRowsEarly(t *testing.T) {
	const day = 24 * time.Hour
	holds := func(ahead time.Duration) bool {
		now := ExpiryClock{Time: (time.Minute + ahead).Microseconds()}
		return ExpiryClock{}.Then(now, time.Minute, time.Minute, Retention{Keep: 90 * day}.ClockJump()).Held
	}
	if holds(0) || !holds(10*day) {
		t.Fatal("a right clock must hold no rule, and one that is ahead by over a tenth of keep must")
	}
	if !holds(8 * day) {
		t.Skip("rows that are kept for 90 days expire after 82")
	}
}

func TestAStepThatANodeHasSeenIsHeldHoweverLongRowsAreKept(t *testing.T) {
	const day = 24 * time.Hour
	trusted, jump := ExpiryClock{Stepped: true}, Retention{Keep: 90 * day}.ClockJump()
	for i, ahead := range []time.Duration{day, day, 0} {
		ran := time.Duration(5+i) * day
		trusted = trusted.Then(ExpiryClock{Time: (ran + ahead).Microseconds()}, ran, ran*13/10, jump)
		if held := ahead > 0; trusted.Held != held || trusted.Stepped != held {
			t.Errorf("with the clocks %v ahead, the reading is %+v", ahead, trusted)
		}
	}
}
