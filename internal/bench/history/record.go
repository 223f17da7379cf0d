// Package history checks what clients sent and got against Turntable's five promises.
// It knows only the public API: nothing here depends on how turns are taken. It does no I/O.
package history

import (
	"fmt"
	"time"
)

// Record is all that one process's clients sent and got. Times count from Start, on that
// process's monotonic clock, so no check depends on two clocks agreeing.
type Record struct {
	Start    time.Time `json:"start"`
	Nodes    []string  `json:"nodes"`
	Tables   []string  `json:"tables"`
	Writes   []Write   `json:"writes"`
	Attempts []Attempt `json:"tries"`
	Reads    []Read    `json:"reads"`
}

// Write is one named write, however often it was tried.
type Write struct {
	Due   time.Duration `json:"due"`
	Rows  int32         `json:"rows"`
	Table int32         `json:"table"`
	// After, unless it is 0, is 1 more than the index of a write that must land before this one.
	After int32 `json:"after,omitempty"`
	// Deletes makes it a delete, with no Rows. Reads of its table must then be of all rows.
	Deletes *Selection `json:"deletes,omitempty"`
}

// Outcome is what a client learned from one attempt.
type Outcome uint8

// The outcomes of an attempt.
const (
	Unknown           Outcome = iota // a 504, a timeout or a broken connection: it may still land
	Landed                           // 200
	Duplicate                        // 200, "duplicate": true
	Refused                          // "not_written": this attempt must never land
	NotSent                          // there was no connection to send it on
	LandedOrDuplicate                // a Kafka acknowledgment, which does not say which
)

// Acknowledged reports whether the write is promised to be durable.
func (o Outcome) Acknowledged() bool { return o == Landed || o == Duplicate || o == LandedOrDuplicate }

// MayLand reports whether the attempt is allowed to be the one that wrote the rows.
func (o Outcome) MayLand() bool { return o != Refused && o != NotSent }

// Attempt is one request that carried a write.
type Attempt struct {
	Sent     time.Duration `json:"sent"`
	Answered time.Duration `json:"answered"` // or given up
	Version  uint64        `json:"version,omitempty"`
	Rows     int64         `json:"rows,omitempty"`   // that a delete was told it had removed
	Offset   int64         `json:"offset,omitempty"` // that a Kafka batch was told
	Write    int32         `json:"write"`
	Node     int16         `json:"node"`
	Status   int16         `json:"status,omitempty"`
	Outcome  Outcome       `json:"outcome"`
}

// Read is one read that was answered in full.
type Read struct {
	Sent     time.Duration `json:"sent"`
	Answered time.Duration `json:"answered"`
	// Rows sums up the rows of the versions above After, up to Version. A read that
	// shows only which version is the newest has After equal to Version.
	After   uint64 `json:"after"`
	Version uint64 `json:"version"`
	Rows    Tally  `json:"rows"`
	// Pinned tells that the client asked for Version, not for the newest.
	Pinned bool  `json:"pinned,omitempty"`
	Table  int32 `json:"table"`
	Node   int16 `json:"node"`
}

// Tally stands for a multiset of rows in constant space.
type Tally struct {
	Count int64 `json:"count"`
	// Sum adds up a hash of each row that the record's own writes sent. The rows of other
	// clients are only counted.
	Sum uint64 `json:"sum"`
}

// Add adds one row of one of the record's writes.
func (t *Tally) Add(write, row int32) {
	x := uint64(write)<<32 + uint64(row) + 1
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9 // SplitMix64's finaliser
	x = (x ^ x>>27) * 0x94d049bb133111eb
	t.Count++
	t.Sum += x ^ x>>31
}

// Version is one line of a table's history, as the API gives it.
type Version struct {
	Version uint64  `json:"version"`
	Parent  uint64  `json:"parent"`
	Kind    string  `json:"kind"`
	Ticket  string  `json:"ticket"`
	Node    string  `json:"node"`
	Writes  []Entry `json:"writes"`
	// A delete has these in place of Writes.
	Key     string `json:"key,omitempty"`
	Removed int64  `json:"removed,omitempty"`
}

// Rows returns how many rows its writes have.
func (v Version) Rows() (rows int64) {
	for _, w := range v.Writes {
		rows += w.Rows
	}
	return rows
}

// Entry is one write in a Version.
type Entry struct {
	Key    string `json:"key"`
	Rows   int64  `json:"rows"`
	Offset *int64 `json:"offset,omitempty"` // of a Kafka batch
}

// Broken names a way to break a promise. The number is the promise's.
type Broken string

// The ways to break a promise.
const (
	Lost         Broken = "1: an acknowledged write is lost"
	Doubled      Broken = "1: a write is in the table twice"
	Misplaced    Broken = "1: a write is not in the version that its answer named"
	Damaged      Broken = "1: rows differ from those sent"
	Unasked      Broken = "1: rows left the table although no one asked"
	Miscounted   Broken = "1: a delete did not remove just the rows that it had to"
	WrongTable   Broken = "1: a request reached a table that did not have the name then"
	BrokenChain  Broken = "2: the history is not one gapless chain"
	Reordered    Broken = "2: a write is ordered before something that had ended when it began"
	Overtaken    Broken = "2: a producer's write landed before the one that it sent before it"
	StaleRead    Broken = "3: a read missed what was acknowledged or read before it"
	Stalled      Broken = "4: other writers were delayed for too long"
	NotRefused   Broken = "4: a node that was cut off did not refuse writes"
	NotRecovered Broken = "4: a node did not take writes again after the fault"
	Partial      Broken = "5: only part of a write is in the table"
	RefusedLands Broken = "5: an attempt landed that was answered not_written"
	WrongAnswer  Broken = "5: a client got an answer that the API does not allow"
	ClaimsLeft   Broken = "5: claims were not cleared"
	// Unproven is no fault of the cluster's answers: the run shows too little to vouch for them.
	Unproven Broken = "the run proves too little"
)

// Violation is one piece of evidence that a promise was broken.
type Violation struct {
	Broken Broken `json:"broken"`
	Detail string `json:"detail"`
}

// Violationf makes a Violation.
func Violationf(b Broken, format string, args ...any) Violation {
	return Violation{Broken: b, Detail: fmt.Sprintf(format, args...)}
}

func (v Violation) Error() string { return string(v.Broken) + ": " + v.Detail }

// Fate is how one write ended for its client.
type Fate struct {
	// Ended is when it was first acknowledged, or else when its last attempt was over.
	Ended   time.Duration
	Version uint64 // 0 unless it was acknowledged
}

// Fates returns the fate of each write.
func (r *Record) Fates() []Fate {
	fates := make([]Fate, len(r.Writes))
	for _, t := range r.Attempts {
		f := &fates[t.Write]
		switch {
		case t.Outcome.Acknowledged() && (f.Version == 0 || t.Answered < f.Ended):
			f.Ended, f.Version = t.Answered, t.Version
		case f.Version == 0:
			f.Ended = max(f.Ended, t.Answered)
		}
	}
	return fates
}
