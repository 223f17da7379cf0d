package store

import (
	"net/http"
	"time"
)

// toldTime is the Date header of an answer, and when that came.
type toldTime struct {
	header   string
	received time.Time
}

// Clock returns the time by the store's own clock at one of its last answers, or the zero time if none has told it.
func (s *S3) Clock() time.Time {
	date := s.date.Load()
	if date == nil {
		return time.Time{}
	}
	t, _ := http.ParseTime(date.header) // which is zero if it fails
	return t
}

// Now returns the present time by the store's own clock, to a second or so. If no answer has told it, this machine's stands in.
func (s *S3) Now() time.Time {
	if date := s.date.Load(); date != nil {
		if told, err := http.ParseTime(date.header); err == nil {
			return told.Add(time.Since(date.received))
		}
	}
	return time.Now()
}

func (s *S3) noteClock(answer *http.Response) {
	if dates := answer.Header["Date"]; len(dates) > 0 {
		s.date.Store(&toldTime{dates[0], time.Now()})
	}
}
