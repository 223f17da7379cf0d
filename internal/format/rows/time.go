package rows

import (
	"bytes"
	"time"
)

// Times are parsed here because time.Parse takes more than RFC 3339 does (a comma before
// the fraction, an hour of one digit), and has no fast path for a time without a zone.

const (
	secondsPerDay = 24 * 60 * 60
	microsPerDay  = secondsPerDay * 1_000_000
	// RFC 3339 can spell only the years 0000 to 9999.
	minDay, maxDay = -719_528, 2_932_896
	dateSize       = len("2006-01-02")
)

// number reads a run of digits, and returns -1 for anything else.
func number(digits []byte) int {
	n := 0
	for _, c := range digits {
		if c < '0' || c > '9' {
			return -1
		}
		n = n*10 + int(c-'0')
	}
	return n
}

// twoDigits is number for the first two bytes.
func twoDigits(text []byte) int {
	if tens, units := text[0]-'0', text[1]-'0'; tens <= 9 && units <= 9 {
		return int(tens*10 + units)
	}
	return -1
}

func parseDate(text []byte) (days int64, ok bool) {
	if len(text) != dateSize || text[4] != '-' || text[7] != '-' {
		return 0, false
	}
	year, month, day := number(text[:4]), twoDigits(text[5:]), twoDigits(text[8:])
	t := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	return t.Unix() / secondsPerDay, year >= 0 && month >= 1 && month <= 12 && day >= 1 && (day <= 28 || t.Day() == day)
}

// parseClock reads "15:04" as minutes.
func parseClock(text []byte) (minutes int64, ok bool) {
	h, m := twoDigits(text), twoDigits(text[3:])
	return int64(h*60 + m), text[2] == ':' && h >= 0 && h < 24 && m >= 0 && m < 60
}

// parseTime drops digits finer than a microsecond. If zoned, the text needs an offset;
// if not, it may have none but UTC's.
func parseTime(text []byte, zoned bool) (micros int64, ok bool) {
	const size = len("2006-01-02T15:04")
	if len(text) < size || text[10] != 'T' && text[10] != 't' && text[10] != ' ' {
		return 0, false
	}
	days, dateOK := parseDate(text[:dateSize])
	minutes, clockOK := parseClock(text[11:size])
	seconds, fraction, zone := int64(0), int64(0), text[size:]
	if len(zone) >= len(":05") && zone[0] == ':' { // Java leaves out seconds that are zero.
		seconds = int64(twoDigits(zone[1:]))
		fraction, zone = parseFraction(zone[3:])
	}
	offset, zoneOK := parseOffset(zone)
	if !zoneOK && len(zone) > 0 {
		offset, zoneOK = parseOffset(withoutZoneName(zone))
	}
	if !zoned {
		zoneOK = len(zone) == 0 || zoneOK && offset == 0
	}
	micros = days*microsPerDay + (minutes*60+seconds-offset)*1_000_000 + fraction
	return micros, dateOK && clockOK && zoneOK && seconds >= 0 && seconds < 60
}

// withoutZoneName cuts the name off +01:00[Europe/Berlin], as Java and RFC 9557 write it. The offset alone says which instant is meant.
func withoutZoneName(zone []byte) []byte {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789/_+-:."
	offset, name, _ := bytes.Cut(zone, []byte("["))
	if len(name) > 1 && string(bytes.TrimLeft(name, letters)) == "]" {
		return offset
	}
	return zone
}

var fractionWeights = [...]int64{100_000, 10_000, 1000, 100, 10, 1, 0}

func parseFraction(text []byte) (micros int64, rest []byte) {
	if len(text) == 0 || text[0] != '.' {
		return 0, text
	}
	i := 1
	for ; i < len(text) && text[i]-'0' <= 9; i++ {
		micros += int64(text[i]-'0') * fractionWeights[min(i, len(fractionWeights))-1]
	}
	if i == 1 {
		return 0, text
	}
	return micros, text[i:]
}

// parseOffset takes Z and +01:00, and also what others print: +01 (DuckDB and Postgres), +0100
// (Python's %z), and the +00:19:32 and +001932 of times from before there were time zones.
func parseOffset(zone []byte) (seconds int64, ok bool) {
	if len(zone) == 1 {
		return 0, zone[0] == 'Z' || zone[0] == 'z'
	}
	clock, negative := cutSign(zone)
	if len(clock) == len(zone) || len(clock) < 2 {
		return 0, false
	}
	hours, rest := number(clock[:2]), clock[2:]
	seconds, ok = int64(hours)*3600, hours >= 0 && hours < 24
	colons := len(rest) > 0 && rest[0] == ':'
	for weight := 60; weight > 0 && len(rest) > 0; weight /= 60 {
		if colons {
			ok, rest = ok && rest[0] == ':', rest[1:]
		}
		if len(rest) < 2 {
			return 0, false
		}
		n := number(rest[:2])
		seconds, ok, rest = seconds+int64(n*weight), ok && n >= 0 && n < 60, rest[2:]
	}
	if negative {
		seconds = -seconds
	}
	return seconds, ok && len(rest) == 0
}

func appendDate(dst []byte, days int64) []byte {
	return time.Unix(days*secondsPerDay, 0).UTC().AppendFormat(dst, time.DateOnly)
}

// appendTime always writes six digits of fraction, so that times sort as text, and no zone.
func appendTime(dst []byte, micros int64) []byte {
	t := time.UnixMicro(micros).UTC()
	dst = t.AppendFormat(dst, time.RFC3339) // the one layout with a fast path
	dst[len(dst)-1] = '.'
	for weight := 100_000_000; weight >= 1000; weight /= 10 {
		dst = append(dst, byte('0'+t.Nanosecond()/weight%10))
	}
	return dst
}
