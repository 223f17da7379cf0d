package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/server/auth"
)

const rate = 100_000

type limited struct{ auth.Authorizer }

func (limited) Identify(token string) (auth.Identity, error) {
	return auth.Identity{Name: token, BytesPerSecond: rate}, nil
}

func TestAQuotaHoldsForTheWholeCluster(t *testing.T) {
	for _, c := range []struct {
		nodes, used int
		load        float64 // times the quota
	}{{1, 1, 50}, {3, 1, 50}, {3, 3, 50}, {48, 1, 50}, {48, 48, 50}, {48, 48, 3}, {48, 1, 0.95}, {48, 48, 0.95}, {48, 48, 0.1}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer func() { stop(); time.Sleep(time.Second) }()
			meters := make([]*Meter, c.nodes)
			for i := range meters {
				meters[i] = New(Config{Auth: limited{}, Nodes: func() int { return c.nodes }, Tell: func(r *pb.QuotaReport) {
					if c.load <= 0.1 {
						t.Error("a light token was reported")
					}
					for j, peer := range meters {
						if j != i {
							_ = peer.Receive("", r)
						}
					}
				}})
				go meters[i].Run(ctx)
			}
			const size = 1000
			writes := int(10 * c.load * rate / size)
			for range 3 {
				taken := 0
				for i := range writes {
					if time.Sleep(10 * time.Second / time.Duration(writes)); meters[i%c.used].Take("depot", size) == 0 {
						taken++
					}
				}
				share := float64(taken*size) / (10 * rate)
				if t.Logf("%+v: %.2f", c, share); share > 2 || share < min(c.load, 0.9) || c.load < 1 && taken < writes {
					t.Errorf("%+v: %d of %d writes were taken, which is %.2f of the quota", c, taken, writes, share)
				}
			}
		})
	}
}

func TestANearlyFullStoreRefusesTheHeaviestFirst(t *testing.T) {
	room := int64(2 << 30)
	m := New(Config{Auth: limited{}, Nodes: func() int { return 1 }, Room: func() int64 { return room }})
	refusedAt := map[string]int64{}
	for len(refusedAt) < 3 && room > 0 {
		for token, size := range map[string]int{"heavy": 4 << 20, "middling": 256 << 10, "light": 4 << 10} {
			if m.TakeRoom(token, size) == nil {
				room -= int64(size)
			} else if refusedAt[token] == 0 {
				refusedAt[token] = room
			}
		}
	}
	if refusedAt["heavy"] <= refusedAt["middling"] || refusedAt["middling"] <= refusedAt["light"] || room <= 0 {
		t.Errorf("the room at each token's first refusal was %v", refusedAt)
	}
	if room = 2 << 30; m.TakeRoom("heavy", 1) != nil {
		t.Error("a token is still refused after room has been made")
	}
}
