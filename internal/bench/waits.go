package bench

import (
	"encoding/json"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const longestWait = 10 * time.Minute // longer ones count as this

// Waits is a distribution of waits. Its JSON has the percentiles for people, and the
// HdrHistogram that they came from, so that the reports of several shards merge exactly.
type Waits struct{ micros *hdrhistogram.Histogram }

// The precision of Waits, in decimal digits. There are thousands of coarse ones in a report.
const (
	coarse = 2
	fine   = 3
)

func newWaits(digits int) Waits {
	return Waits{hdrhistogram.New(1, longestWait.Microseconds(), digits)}
}

func (w Waits) add(d time.Duration) {
	_ = w.micros.RecordValue(min(max(d, 0), longestWait).Microseconds()) // fails only out of range
}

// Count returns how many waits there were.
func (w Waits) Count() int64 {
	if w.micros == nil {
		return 0
	}
	return w.micros.TotalCount()
}

// Percentile returns, in milliseconds, the wait that p per cent did not exceed.
func (w Waits) Percentile(p float64) float64 {
	if w.Count() == 0 {
		return 0
	}
	return float64(w.micros.ValueAtPercentile(p)) / 1000
}

type waitsJSON struct {
	Count     int64   `json:"count"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p99.9_ms"`
	Max       float64 `json:"max_ms"`
	Histogram string  `json:"histogram"`
}

// MarshalJSON implements json.Marshaler.
func (w Waits) MarshalJSON() ([]byte, error) {
	encoded, err := w.micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(waitsJSON{w.Count(), w.Percentile(50), w.Percentile(99), w.Percentile(99.9), w.Percentile(100), string(encoded)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Waits) UnmarshalJSON(b []byte) (err error) {
	var j waitsJSON
	if err = json.Unmarshal(b, &j); err == nil {
		w.micros, err = hdrhistogram.Decode([]byte(j.Histogram))
	}
	return err
}

// Classes holds one distribution for each class of waits that occurred.
type Classes map[string]Waits

func (c Classes) add(class string, digits int, d time.Duration) {
	w, ok := c[class]
	if !ok {
		w = newWaits(digits)
		c[class] = w
	}
	w.add(d)
}

func (c Classes) merge(other Classes) {
	for class, w := range other {
		if own, ok := c[class]; ok {
			own.micros.Merge(w.micros)
		} else {
			c[class] = w
		}
	}
}

// worst returns the class with the highest p99.
func (c Classes) worst() (class string) {
	highest := -1.0
	for name, w := range c {
		if p := w.Percentile(99); p > highest || p == highest && name < class {
			class, highest = name, p
		}
	}
	return class
}
