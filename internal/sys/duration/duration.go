// Package duration reads and spells lengths of time for people, who count in days too, and waits them out.
package duration

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
)

const day = 24 * time.Hour

var withDays = regexp.MustCompile(`^([0-9.]+)d([0-9].*)?$`)

// Parse is time.ParseDuration, but the text may start with days of 24 hours, as 90d and 1d12h do.
func Parse(text string) (time.Duration, error) {
	m := withDays.FindStringSubmatch(text)
	if m == nil {
		return time.ParseDuration(text)
	}
	asHours, err := time.ParseDuration(m[1] + "h")
	var rest time.Duration
	if err == nil && m[2] != "" {
		rest, err = time.ParseDuration(m[2])
	}
	if err != nil || asHours > (math.MaxInt64-rest)/24 {
		return 0, fmt.Errorf("invalid duration %q", text)
	}
	return 24*asHours + rest, nil
}

// InWords spells a duration above zero, such as "1 day 12 hours".
func InWords(d time.Duration) string {
	var words []string
	for _, unit := range []struct {
		name   string
		length time.Duration
	}{{"day", day}, {"hour", time.Hour}, {"minute", time.Minute}, {"second", time.Second}} {
		n := float64(d / unit.length)
		if unit.length == time.Second {
			n = d.Seconds()
		}
		d %= unit.length
		if n == 1 {
			words = append(words, "1 "+unit.name)
		} else if n > 0 {
			words = append(words, fmt.Sprintf("%g %ss", n, unit.name))
		}
	}
	return strings.Join(words, " ")
}
