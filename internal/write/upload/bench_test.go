package upload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkBusyUploader times the machine of the peak day's busiest uploader, for each write. Its store takes 60 ms.
func BenchmarkBusyUploader(b *testing.B) {
	const origins, perRequest, between = 12, 12, 160 * time.Microsecond // 75,000 writes a second
	m, dice := New(Config{Self: "self", Groups: 1}), rand.New(rand.NewPCG(1, 2))
	m.SetMemory(8 << 30)
	m.SetLane(0, table.Lane{Revision: 1})
	m.Step(0, MembersChanged{Addresses: []string{"self", "other"}})
	m.Step(0, HealthChanged{Fit: true})
	tables := make([]uint64, 1<<16)
	for i := range tables {
		if tables[i] = 1; dice.IntN(3) == 0 {
			tables[i] += uint64(min(math.Pow(dice.Float64(), -2.3), 9999))
		}
	}
	type flying struct {
		pack uint64
		ends time.Duration
	}
	var now time.Duration
	var packs []flying
	step := func(e Event) {
		for _, effect := range m.Step(now, e) {
			if put, ok := effect.(Put); ok {
				packs = append(packs, flying{put.Pack, now + 60*ms})
			}
		}
	}
	msg := &Message{Origin: 1, Splits: 1, Load: perRequest * 253}
	for range perRequest {
		msg.Ids, msg.Rows, msg.Descriptions = append(msg.Ids, 0), append(msg.Rows, allRows[:253]), append(msg.Descriptions, description)
	}
	b.ReportAllocs()
	for n := 0; n < b.N; n += perRequest {
		now += between
		for i := range msg.Ids {
			msg.Ids[i] = uint64(1 + n + i)
		}
		msg.Tables = tables[n%(len(tables)-perRequest):][:perRequest]
		step(Received{"abcdefghijkl"[n/perRequest%origins:][:1], msg, true, true})
		for ; len(packs) > 0 && packs[0].ends <= now; packs = packs[1:] {
			step(Stored{Pack: packs[0].pack, Object: "pack"})
		}
	}
}
