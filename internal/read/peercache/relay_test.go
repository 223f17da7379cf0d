package peercache

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	busyTable             = table.ID(1)
	writeBytes, perOrigin = 252, 20
	roundsInTick          = 4
)

// zones is twelve nodes in three zones, which all take writes for one table.
type zones struct {
	view    *member.View
	nodes   []*Cache
	silent  map[string]bool
	serial  uint64
	written int // bytes of rows
	crossed int // bytes of messages
	newer   int // messages that format 6 lacks
}

func newZones(format table.Format) *zones {
	z := &zones{view: &member.View{Format: format}, silent: map[string]bool{}}
	for i := range 12 {
		z.view.Members = append(z.view.Members, member.Member{Incarnation: table.Incarnation(i + 1), Address: fmt.Sprint(i), Zone: fmt.Sprint(i % 3)})
	}
	for _, m := range z.view.Members {
		z.nodes = append(z.nodes, z.start(m))
	}
	return z
}

func (z *zones) start(me member.Member) *Cache {
	return New(Config{
		RecentBytes: 32 << 20, Cores: 8,
		Standing: func() (*member.View, table.Incarnation, bool) { return z.view, me.Incarnation, true },
		Send: func(address string, m *pb.CacheMessage) {
			to := z.at(address)
			if fmt.Sprint(to%3) != me.Zone {
				z.crossed += proto.Size(m)
			}
			if m.GetReading() != nil || m.GetRelayed() != nil {
				z.newer++
			}
			if !z.silent[address] {
				_ = z.nodes[to].Receive(me.Address, proto.CloneOf(m))
			}
		},
	})
}

func (z *zones) at(address string) (i int) {
	_, _ = fmt.Sscan(address, &i)
	return i
}

// live calls f for the nodes that are not silent.
func (z *zones) live(f func(i int, node *Cache)) {
	for i, node := range z.nodes {
		if !z.silent[fmt.Sprint(i)] {
			f(i, node)
		}
	}
}

// play has the readers follow the table for so many ticks. It returns the longest that any of them waited in all.
func (z *zones) play(t *testing.T, ticks int, readers ...int) (longest time.Duration) {
	t.Helper()
	z.written, z.crossed = 0, 0
	waited := map[int]time.Duration{}
	for round := range ticks * roundsInTick {
		var writes []table.Write
		z.live(func(i int, node *Cache) {
			var copies []table.Copy
			for range perOrigin {
				z.serial++
				rows := fmt.Appendf(nil, "%*d", writeBytes, z.serial)
				copies = append(copies, table.Copy{Table: busyTable, Attempt: attempt(uint64(i+1), z.serial), Rows: rows})
				writes = append(writes, table.Write{Attempt: attempt(uint64(i+1), z.serial), File: table.File{Length: writeBytes, Checksum: table.Checksum(rows)}})
			}
			node.Share(copies)
			z.written += perOrigin * writeBytes
		})
		z.live(func(i int, node *Cache) {
			if began := time.Now(); len(readers) == 0 || slices.Contains(readers, i) {
				if found := node.count(t, busyTable, writes...); found != len(writes) {
					t.Fatalf("node %d found %d of %d writes", i, found, len(writes))
				}
				waited[i] += time.Since(began)
				longest = max(longest, waited[i])
			}
		})
		if time.Sleep(heatEvery / roundsInTick); (round+1)%roundsInTick == 0 {
			z.live(func(_ int, node *Cache) { node.announceReading() })
		}
	}
	return longest
}

func (z *zones) expectCrossings(t *testing.T, want float64) {
	t.Helper()
	if got := float64(z.crossed) / float64(z.written); got < want*0.95 || got > want*1.1 {
		t.Errorf("a row crossed to another zone %.2f times, not %.2f", got, want)
	}
}

// relay returns one of the table's relays.
func (z *zones) relay() member.Member {
	relays, owner := z.nodes[0].readers.relaysIn(z.view)[busyTable], placement.Owner(z.view, busyTable)
	return relays[slices.IndexFunc(relays, func(m member.Member) bool { return m.Zone != owner.Zone })]
}

const toTheOwner = 2.0 / 3 // the share of origins that are in another zone

func TestARowCrossesToEachZoneThatReadsItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZones(FormatRelays)
		z.play(t, 2)
		z.play(t, 3)
		z.expectCrossings(t, 2)

		owner := z.at(placement.Owner(z.view, busyTable).Address)
		z.play(t, readingFor+2, (owner+1)%12)
		z.play(t, 3, (owner+1)%12)
		z.expectCrossings(t, 2*toTheOwner)

		z.play(t, readingFor+2, owner)
		z.play(t, 3, owner)
		z.expectCrossings(t, toTheOwner)
	})
}

func TestOneScanStartsNoRelayAndNorDoesAnOlderFormat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZones(FormatRelays)
		z.play(t, 1)
		if z.play(t, 2, -1); z.newer != 0 {
			t.Errorf("one scan brought %d messages", z.newer)
		}
		z = newZones(table.FormatChecked)
		if z.play(t, 4); z.newer != 0 {
			t.Errorf("format 6 got %d messages that it lacks", z.newer)
		}
		z.expectCrossings(t, 8+toTheOwner)
	})
}

func TestALostRelayCostsItsReadersLittleAndIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(*zones, member.Member)
		wait time.Duration
	}{
		"silent": {func(z *zones, m member.Member) { z.silent[m.Address] = true }, (readingFor + 1) * relayPatience},
		"evicted": {func(z *zones, m member.Member) {
			z.silent[m.Address] = true
			z.view = &member.View{Format: FormatRelays, Members: slices.DeleteFunc(slices.Clone(z.view.Members), func(o member.Member) bool { return o == m })}
		}, 0},
		"restarted": {func(z *zones, m member.Member) { z.nodes[z.at(m.Address)] = z.start(m) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				z := newZones(FormatRelays)
				z.play(t, 2)
				c.harm(z, z.relay())
				if waited := z.play(t, readingFor+1); waited > c.wait {
					t.Errorf("a reader waited for %v", waited)
				}
				if waited := z.play(t, 3); waited > 0 {
					t.Errorf("a reader still waited for %v", waited)
				}
				z.expectCrossings(t, 2)
			})
		})
	}
}

func TestRelayedCopiesNeitherCountAsOwnedNorOutliveAnEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		z := newZones(FormatRelays)
		z.play(t, 4)
		relay := z.nodes[z.at(z.relay().Address)]
		if relay.Bytes() != 0 || relay.RecentBytes() < int64(z.written) {
			t.Errorf("a relay has %d bytes as an owner, and %d for readers", relay.Bytes(), relay.RecentBytes())
		}
		go relay.Run(t.Context())
		if time.Sleep(table.EpochLength + time.Millisecond); relay.RecentBytes() != 0 {
			t.Errorf("%d bytes are left", relay.RecentBytes())
		}
	})
}

func TestTheReaderWithTheLightestRoleIsTheRelay(t *testing.T) {
	for free := range table.Incarnation(4) {
		synctest.Test(t, func(t *testing.T) {
			z := newZones(FormatRelays)
			var roles placement.Roles
			for _, m := range z.view.Members {
				if (m.Incarnation-1)/3 != free { // one of each zone
					roles.Uploaders = append(roles.Uploaders, m.Incarnation)
				}
			}
			z.live(func(_ int, node *Cache) { node.config.Roles = func() placement.Roles { return roles } })
			z.play(t, 4+readingFor)
			relays := z.nodes[0].readers.relaysIn(z.view)[busyTable]
			if len(relays) != 3 || slices.ContainsFunc(relays, func(m member.Member) bool { return slices.Contains(roles.Uploaders, m.Incarnation) }) {
				t.Errorf("the relays are %v, although %v upload", relays, roles.Uploaders)
			}
		})
	}
}
