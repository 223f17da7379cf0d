package table

import (
	"encoding/json"
	"fmt"
	"time"
)

// ExpiryClock is the last reading of the clocks that a table's retention has trusted.
//
// Nodes on one machine, or on one time server, have one clock between them, so a vote can't tell that it is wrong. The epochs can,
// since they count the time in which nodes run, by timers that no setting of a clock moves. If the clocks have outrun the epochs,
// either they have jumped or the cluster was stopped. Only a person knows which, so expiry is held until one sets the rule again.
// A small gain needs no person: expiry goes by a time that is so much earlier, until the rows from before the gain are due by either.
type ExpiryClock struct {
	Rules uint64 `json:"rules"` // the root's. The reading says nothing about a later rule.
	Epoch Epoch  `json:"epoch"`
	Time  int64  `json:"time"` // Unix microseconds
	Held  bool   `json:"held,omitempty"`

	// Earlier releases drop the rest, and then expire rows as they always have.

	// Process, unless it is 0, names the one that took the reading. It had then run for so long, by a timer.
	Process int64         `json:"process,omitempty"`
	Uptime  time.Duration `json:"uptime,omitempty"`
	// The clocks may be so far Ahead, which counts until nodes have run for AheadFor more.
	Ahead    time.Duration `json:"ahead,omitempty"`
	AheadFor time.Duration `json:"ahead_for,omitempty"`
}

// ExpiryClockSettings starts the keys of the settings that hold these. Earlier releases pass over them.
const ExpiryClockSettings = "expiry/"

// ExpiryClockSetting is the key of one table's.
func ExpiryClockSetting(id ID) string { return fmt.Sprint(ExpiryClockSettings, id) }

// ParseExpiryClock returns the reading in a setting, if it has one for a root's present rule.
func ParseExpiryClock(setting []byte, root *Root) (c ExpiryClock, ok bool) {
	if json.Unmarshal(setting, &c) != nil || c.Rules != root.Rules || root.Retention.IsZero() {
		return ExpiryClock{}, false
	}
	return c, true
}

// Setting returns its stored form.
func (c ExpiryClock) Setting() []byte {
	b, _ := json.Marshal(c) // Numbers can't fail.
	return b
}

// ClockJump is by how much the clocks may outrun the epochs, before expiry is held. It lets all nodes restart, and ride out a short outage.
const ClockJump = 15 * time.Minute

// clockSlack is by how much the clocks may differ from the timers and count as steady. The members' clocks differ, and are slewed.
const clockSlack = 10 * time.Second

// Then returns what to keep after another reading, given the least and the most time that the epochs between the two can have taken,
// and the rule's Keep. Unless that is Held, expiry must take the clocks to be so far ahead.
func (c ExpiryClock) Then(now ExpiryClock, least, most, keep time.Duration) (_ ExpiryClock, ahead time.Duration) {
	// Epochs seldom take the most that they can. That slack comes out of ClockJump, or an older reading would excuse a larger one.
	allowed := max(least+ClockJump, most+ClockJump/2)
	if c.Held {
		allowed = least + ClockJump // The slack in most grows with every epoch, and would in the end excuse any jump.
	}
	passed := time.UnixMicro(now.Time).Sub(time.UnixMicro(c.Time))
	if c.Held = passed > allowed; c.Held {
		return c, 0
	}
	recent := passed >= 0 && most < ClockJump
	if c.Process != 0 && c.Process == now.Process { // One timer has run throughout, and is far more exact than the epochs.
		least, most = now.Uptime-c.Uptime, now.Uptime-c.Uptime
	}
	if c.AheadFor > least {
		now.Ahead, now.AheadFor = c.Ahead, c.AheadFor-least
	}
	switch gain := passed - least; {
	case passed > most+clockSlack: // Each stop of the cluster adds to it, so without a bound expiry could fall ever further behind.
		now.Ahead, now.AheadFor = min(now.Ahead+gain, 2*ClockJump), keep
	case gain < -clockSlack && now.Ahead > 0:
		now.Ahead = max(now.Ahead+gain, 0)
	case recent && c.Process != 0:
		return c, now.Ahead
	}
	return now, now.Ahead
}
