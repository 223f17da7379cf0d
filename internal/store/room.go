package store

import (
	"math"
	"net/http"
	"strconv"
)

// RoomHeader is how the bundled store says how many more bytes it takes.
const RoomHeader = "Turntable-Room"

func (s *S3) noteRoom(resp *http.Response) {
	if said := resp.Header[RoomHeader]; len(said) == 1 {
		if room, err := strconv.ParseInt(said[0], 10, 64); err == nil {
			s.room.Store(&room)
		}
	}
}

// Room returns that number as the store last gave it. One that gives none has no end.
func (s *S3) Room() int64 {
	if room := s.room.Load(); room != nil {
		return *room
	}
	return math.MaxInt64
}
