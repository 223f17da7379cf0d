package node

import (
	"strconv"
	"testing"

	"github.com/turntable-db/turntable/internal/ingest"
	"github.com/turntable-db/turntable/internal/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestPoolsAreEvenAndNoCarrierIsAPassenger(t *testing.T) {
	var members []member.Member
	for n := 1; n <= 200; n++ {
		members = append(members, member.Member{Incarnation: table.Incarnation(n), Address: strconv.Itoa(n)})
		pools := map[string]int{}
		for _, m := range members {
			switch carrier := carrierOf(members, m.Incarnation); {
			case carrier == "":
				pools[m.Address] = 1
			case pools[carrier] == 0:
				t.Fatalf("of %d nodes, %s is carried by the passenger %s", n, m.Address, carrier)
			default:
				pools[carrier]++
			}
		}
		for _, size := range pools {
			if size > ingest.PoolSize || size < n/len(pools) || len(pools) > (n-1)/ingest.PoolSize+1 {
				t.Fatalf("%d nodes form the pools %v", n, pools)
			}
		}
	}
	if carrier := carrierOf(members, 0); carrier != "" {
		t.Errorf("a node that is no member is carried by %s", carrier)
	}
}
