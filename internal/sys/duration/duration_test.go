package duration

import "testing"

func TestDurationsAreReadAndSpeltOut(t *testing.T) {
	for text, want := range map[string]string{
		"90d": "90 days", "2160h": "90 days", "6m": "6 minutes", "1.5d": "1 day 12 hours", "1d1h1m1s": "1 day 1 hour 1 minute 1 second",
		"250ms": "0.25 seconds", "106751d": "106751 days",
	} {
		if d, err := Parse(text); err != nil || InWords(d) != want {
			t.Errorf("%s is %s (%v), want %s", text, InWords(d), err, want)
		}
	}
	// A time that wrapped around could be a short one.
	for _, text := range []string{"", "d", "90", "1d12", "1d-1h", "1d1d", "1h1d", "1..d", "6mo", "106752d", "213504d", "106751d24h"} {
		if d, err := Parse(text); err == nil {
			t.Errorf("%s was read as %v", text, d)
		}
	}
}
