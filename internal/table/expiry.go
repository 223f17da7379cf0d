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
type ExpiryClock struct {
	Rules uint64 `json:"rules"` // the root's. The reading says nothing about a later rule.
	Epoch Epoch  `json:"epoch"`
	Time  int64  `json:"time"` // Unix microseconds
	Held  bool   `json:"held,omitempty"`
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

// Then returns what to keep after another reading, given the least and the most time that the epochs between the two can have taken.
func (c ExpiryClock) Then(now ExpiryClock, least, most time.Duration) ExpiryClock {
	// Epochs seldom take the most that they can. That slack comes out of ClockJump, or an older reading would excuse a larger one.
	allowed := max(least+ClockJump, most+ClockJump/2)
	if c.Held {
		allowed = least + ClockJump // The slack in most grows with every epoch, and would in the end excuse any jump.
	}
	passed := time.UnixMicro(now.Time).Sub(time.UnixMicro(c.Time))
	c.Held = passed > allowed
	if recent := passed >= 0 && most < ClockJump; c.Held || recent {
		return c
	}
	return now
}
