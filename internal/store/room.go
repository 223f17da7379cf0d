package store

import (
	"context"
	"math"
	"net/http"
	"strconv"
)

// The bundled store keeps a reserve, since removing rows means writing something first. What frees space may use
// that reserve. What is optional, or brings rows, may not. Other stores know none of these headers.

const (
	// RoomHeader is how the bundled store says how many more bytes it takes, without its reserve.
	RoomHeader = "Turntable-Room"
	// PacksHeader is how it says how many bytes the packs of the cluster that asks have. Not every answer has it.
	PacksHeader = "Turntable-Packs"
	// PurposeHeader has the Purpose of an upload.
	PurposeHeader = "Turntable-Purpose"
)

const (
	// NearlyFull is the room below which nodes begin to save it.
	NearlyFull = 1 << 30
	// LeastReserve is how much a full store still takes of what frees space.
	LeastReserve = 160 << 20
	// Checkpoints get one part in checkpointSlack more than their packs take, for indexes, manifests and the version log.
	checkpointSlack = 4
)

// ReserveFor returns the reserve that the checkpoints of so many bytes in packs need.
func ReserveFor(packs int64) int64 { return max(LeastReserve, WithSlack(packs)) }

// WithSlack returns the room that the checkpoints of so many bytes in packs take at most.
func WithSlack(packs int64) int64 { return packs + packs/checkpointSlack }

// RoomFor returns the most room that a pack of so many bytes takes, since the reserve may grow with it.
func RoomFor(pack int64) int64 { return pack + WithSlack(pack) }

// Purpose says whether an upload may use the reserve. Without one, the store goes by the key.
type Purpose string

const (
	// Freeing is for an object without which some rows cannot be removed or erased. That includes what a restore needs, since no node runs before it.
	Freeing Purpose = "freeing"
	// Optional is for a copy or an index that can wait until there is room.
	Optional Purpose = "optional"
)

type purposeKey struct{}

// WithPurpose gives all uploads with ctx a purpose.
func WithPurpose(ctx context.Context, p Purpose) context.Context {
	return context.WithValue(ctx, purposeKey{}, p)
}

// PurposeOf returns what WithPurpose was given, or "".
func PurposeOf(ctx context.Context) Purpose {
	p, _ := ctx.Value(purposeKey{}).(Purpose)
	return p
}

func (s *S3) noteRoom(resp *http.Response) {
	if said := resp.Header[RoomHeader]; len(said) == 1 {
		if room, err := strconv.ParseInt(said[0], 10, 64); err == nil {
			s.room.Store(&room)
		}
		if packs, err := strconv.ParseInt(resp.Header.Get(PacksHeader), 10, 64); err == nil {
			s.packBytes.Store(packs)
		}
	}
}

// Room returns RoomHeader as the store last gave it. One that gives none has no end, except after SetNoRoom.
func (s *S3) Room() int64 {
	if s.noRoom.Load() {
		return 0
	}
	if room := s.room.Load(); room != nil {
		return *room
	}
	return math.MaxInt64
}

// NeedsBallast reports whether the store may fill up without keeping a reserve. Amazon S3 has no quotas.
func (s *S3) NeedsBallast() bool { return !s.IsBundled() && !s.IsAmazon() }

// FullAnswers returns how often the store has said that it is full.
func (s *S3) FullAnswers() uint64 { return s.fullAnswers.Load() }

// SetNoRoom says whether all the room that such a store has is to count as its reserve.
func (s *S3) SetNoRoom(none bool) { s.noRoom.Store(none) }

// PackBytes returns PacksHeader as the store last gave it, or 0.
func (s *S3) PackBytes() int64 { return s.packBytes.Load() }

// Room is S3.Room for any store.
func Room(s Store) int64 {
	if bounded, ok := s.(interface{ Room() int64 }); ok {
		return bounded.Room()
	}
	return math.MaxInt64
}
