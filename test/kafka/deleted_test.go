package kafka

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/server/kafka"
)

// A node keeps the chunks that it has made for consumers.
// Each key has two rows far apart, so that a delete also touches a chunk which lacks the row that it has removed.
func TestNoKeptChunkHasAnyRowOfADeletedKey(t *testing.T) {
	const keys, deletes = 30, 10
	s := start(t, 1)
	s.call("PUT", "/v1/tables/k", `{"columns": [{"name": "n", "type": "long", "required": true}], "key": ["n"]}`)
	var written []int // by offset
	for _, first := range []int{0, keys, 0} {
		var body strings.Builder
		for n := first; n < first+keys; n++ {
			fmt.Fprintf(&body, "{\"n\":%d}\n", n)
			written = append(written, n)
		}
		s.insist("POST", "/v1/tables/k/rows", body.String(), fmt.Sprint("write ", len(written)))
	}
	c, gone := s.connect(0), rand.New(rand.NewPCG(1, 2)).Perm(2 * keys)[:deletes]
	for step, key := range gone {
		s.call("DELETE", fmt.Sprint("/v1/tables/k/rows?where=n.eq.", key), "")
		for _, from := range []int{2 * keys, keys, 0} { // Going backward gives each write a chunk of its own.
			var got, want []int
			for partition := range int32(kafka.Partitions) {
				for _, m := range c.fetch("k", partition, int64(from)) {
					got = append(got, int(m.Offset))
				}
			}
			for offset := from; offset <= len(written)+step; offset++ { // Each delete adds a tombstone.
				if offset >= len(written) || !slices.Contains(gone[:step+1], written[offset]) {
					want = append(want, offset)
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("after deleting %v, a consumer from %d got the offsets %v, and not %v", gone[:step+1], from, got, want)
			}
		}
	}
}
