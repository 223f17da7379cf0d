package kafka

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/server/kafka"
	"github.com/turntable-db/turntable/test/cluster"
)

// startModel is a table whose rows are of the years 1900, 2020 and 3000, mostly in that order. Those of 4000 are deleted.
type startModel struct {
	site
	name    string
	records [kafka.Partitions][]message
}

// insist repeats a request, since with short epochs one may be refused.
func (s site) insist(method, path, body, key string) {
	cluster.Eventually(s, patience, func() error {
		if answer := s.Caller("node-1", patience).Call(method, path, body, "Idempotency-Key", key); answer.Status != 200 {
			return fmt.Errorf("%s %s: %v", method, path, answer)
		}
		return nil
	})
}

func newStartModel(s site, name, options string) *startModel {
	const writes = 90
	m, random, n := &startModel{site: s, name: name}, rand.New(rand.NewPCG(3, 4)), 0
	s.sendYears(name, options, 3000)
	for i := range writes {
		row := func() string {
			year := []int{1900, 2020, 3000}[min((i+random.IntN(writes/4))*3/writes, 2)]
			if n++; options == "" && random.IntN(6) == 0 {
				year = 4000
			}
			return fmt.Sprintf(`{"n":%d,"at":"%d-01-01T00:00:00Z"}`, n, year)
		}
		if random.IntN(2) == 0 {
			s.insist("POST", "/v1/tables/"+name+"/rows", row()+"\n"+row()+"\n"+row(), fmt.Sprint("write-", i))
			continue
		}
		b := batch(s.connect(0).newID(), 0, 0)
		b.Partition = random.Int32N(kafka.Partitions)
		for range 1 + random.IntN(3) {
			b.Topic, b.Values = name, append(b.Values, []byte([]string{row(), "no JSON", row() + "\n" + row()}[random.IntN(3)]))
		}
		cluster.Eventually(s, patience, func() error {
			answer, err := s.connect(0).conn.Produce(b.Request(patience))
			return cmp.Or(err, kerr.ErrorForCode(answer.ErrorCode))
		})
	}
	s.insist("DELETE", "/v1/tables/"+name+"/rows?keep_copies=true&where=at.ge.4000-01-01T00:00:00Z", "", "delete")
	c := s.connectByOffset()
	for partition := range int32(kafka.Partitions) {
		m.records[partition] = c.fetch(name, partition, 0)
	}
	return m
}

// check takes the years that are left.
func (m *startModel) check(years ...string) {
	c := m.connectByOffset()
	for partition := range int32(kafka.Partitions) {
		start, first := int64(0), int64(-1)
		for _, r := range m.records[partition] {
			lines := strings.Split(r.Value, "\n")
			left := slices.DeleteFunc(slices.Clone(lines), func(line string) bool {
				return !slices.ContainsFunc(years, func(year string) bool { return strings.Contains(line, year+"-") })
			})
			if len(left) == 0 {
				start = r.Offset + 1
				continue
			} else if first = r.Offset; left[0] != lines[0] {
				start = r.Offset
			}
			break
		}
		if got := c.offsetAt(m.name, partition, earliest); got != start {
			m.Fatalf("with %v left, %s/%d starts at %d, not at %d. It had %v", years, m.name, partition, got, start, m.records[partition])
		} else if start > 0 {
			c.expectRefusal(m.name, partition, start-1, kerr.OffsetOutOfRange)
		}
		isTombstone := func(r message) bool { return strings.Contains(r.Value, "_turntable_deleted") }
		if got := append(slices.DeleteFunc(c.fetch(m.name, partition, start), isTombstone), message{Offset: -1}); got[0].Offset != first {
			m.Fatalf("with %v left, the first record of %s/%d is at %d, not at %d", years, m.name, partition, got[0].Offset, first)
		}
	}
}

func TestAPartitionStartsAfterItsOwnExpiredRecordsAndNoOthers(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=200ms", "TURNTABLE_ERASE_WITHIN=24s")
	models := []*startModel{newStartModel(s, "plain", ""), newStartModel(s, "keyed", `, "key": ["n"]`)}
	s.expire("700000h", "1900-", "plain", "keyed")
	for _, m := range models {
		m.check("2020", "3000")
	}
	s.expire("1h", "2020-", "plain", "keyed")
	for _, m := range models {
		m.check("3000")
	}
	for _, m := range models {
		cluster.Eventually(t, 4*patience, func() error {
			if answer := s.Caller("node-1", patience).Call("GET", "/v1/tables/"+m.name+"/rows?version=60", ""); answer.Status != 410 {
				return fmt.Errorf("no row of %s has been erased", m.name)
			}
			return nil
		})
	}
	s.Kill("node-1")
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
	for _, m := range models {
		m.check("3000")
	}
}
