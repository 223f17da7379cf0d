package table

import (
	"testing"
	"time"
)

func TestExpiryIsHeldWhileTheClocksHaveOutrunTheEpochs(t *testing.T) {
	const day = 24 * time.Hour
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
		{"a stop of a quarter of an hour", 2880, 45, EpochLength, ClockJump, false},
		{"a month with the clocks a day ahead", 86400, 1, EpochLength, ClockJump + day, true},
		{"the clocks are put right", 2880, 45, EpochLength, 0, false},
		{"the clocks go back", 2880, 45, EpochLength, -day, false},
		{"and forward again", 1, 1, EpochLength, 0, true},
	} {
		for range step.epochs / step.every {
			epoch, right = epoch+step.every, right+time.Duration(step.every)*step.epochTakes
			least := time.Duration(epoch-trusted.Epoch) * EpochLength
			trusted, _ = trusted.Then(ExpiryClock{Epoch: epoch, Time: (right + step.offset).Microseconds()}, least, least*5/4, day)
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
	for ran := time.Duration(0); ran <= ClockJump; ran += ClockJump / 10 {
		for gain, held := range map[time.Duration]bool{0: false, ClockJump - time.Second: false, ClockJump + time.Second: true, 8 * 24 * time.Hour: true} {
			if got, _ := (ExpiryClock{}).Then(ExpiryClock{Time: (ran + gain).Microseconds()}, ran, ran*13/10, time.Hour); got.Held != held {
				t.Errorf("a gain of %v after %v gives %+v", gain, ran, got)
			}
		}
	}
}

func TestExpiryGoesByTheRightTimeAfterASmallJumpUntilTheEarlierRowsAreDue(t *testing.T) {
	const keep, jump = 10 * time.Hour, 10 * time.Minute
	trusted, right := ExpiryClock{Process: 1}, time.Duration(0)
	for _, step := range []struct {
		name                 string
		looks, process       int64
		every, offset, ahead time.Duration
	}{
		{"steady clocks", 30, 1, time.Hour, 0, 0},
		{"another owner", 3, 2, time.Hour, 0, 0},
		{"a jump that hourly epochs can't show", 10, 2, time.Hour, jump, jump},
		{"the rows from before it have gone", 5, 2, time.Hour, jump, 0},
		{"another", 40, 2, time.Minute, 2 * jump, jump},
		{"it outlasts the owner", 2, 3, time.Hour, 2 * jump, jump},
		{"the clocks are put back", 2, 3, time.Minute, jump, 0},
		{"a jump across a restart, with the slack of the epochs", 1, 4, 5 * time.Minute, 2 * jump, jump + 72*time.Second},
	} {
		for range step.looks {
			right += step.every
			now := ExpiryClock{Epoch: Epoch(right / time.Second), Time: (right + step.offset).Microseconds(), Process: step.process, Uptime: right}
			ran := time.Duration(now.Epoch-trusted.Epoch) * time.Second
			var ahead time.Duration
			if trusted, ahead = trusted.Then(now, ran*4/5, ran*21/20, keep); trusted.Held || ahead != step.ahead {
				t.Fatalf("%s: the clocks count as %v ahead, by %+v", step.name, ahead, trusted)
			}
		}
	}
}

func TestTheStoredFormOfAnExpiryClockThatIsAhead(t *testing.T) {
	const golden = `{"rules":3,"epoch":70,"time":5,"process":9,"uptime":1000000000,"ahead":60000000000,"ahead_for":3600000000000}`
	want := ExpiryClock{Rules: 3, Epoch: 70, Time: 5, Process: 9, Uptime: time.Second, Ahead: time.Minute, AheadFor: time.Hour}
	if got, ok := ParseExpiryClock([]byte(golden), &Root{Rules: 3, Retention: Retention{Field: 1, Keep: time.Hour}}); !ok || got != want || string(want.Setting()) != golden {
		t.Errorf("it is read as %+v, and written as %s", got, want.Setting())
	}
}
