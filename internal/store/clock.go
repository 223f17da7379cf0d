package store

import (
	"net/http"
	"time"
)

// Clock returns the time by the store's own clock at one of its last answers, or the zero time if none has told it.
func (s *S3) Clock() time.Time {
	date := s.date.Load()
	if date == nil {
		return time.Time{}
	}
	t, _ := http.ParseTime(*date) // which is zero if it fails
	return t
}

func (s *S3) noteClock(answer *http.Response) {
	if dates := answer.Header["Date"]; len(dates) > 0 {
		s.date.Store(&dates[0])
	}
}
