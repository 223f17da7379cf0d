package memory

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// The ids of every other row of 180 million take 22 MB, however they are packed.
func TestReadersShareTheIDsOfDeletedRows(t *testing.T) {
	const days, writesADay, rowsInWrite = 12, 10, 1_500_000
	inTailAndCompacted(t, func(t *testing.T, n node, settle func(string)) {
		t.Parallel()
		n.must("PUT /v1/tables/half", []byte(`{"columns":[{"name":"day","type":"int"},{"name":"depot","type":"int"}]}`))
		for day := range days {
			body := gzipped([]byte("day,depot\n" + strings.Repeat(fmt.Sprintf("%d,0\n%d,1\n", day, day), rowsInWrite/2)))
			for range writesADay {
				n.must("POST /v1/tables/half/rows", body, "Content-Type", csvType, "Content-Encoding", "gzip")
			}
		}
		var versions []uint64
		for day := range days {
			var receipt struct{ Version uint64 }
			answer := n.must(fmt.Sprintf("DELETE /v1/tables/half/rows?where=day.eq.%d&where=depot.eq.0", day), nil)
			if err := json.Unmarshal(answer, &receipt); err != nil {
				t.Fatal(err)
			}
			versions = append(versions, receipt.Version)
		}
		settle("half")
		began := time.Now()
		var readers sync.WaitGroup
		for i := range 30 {
			readers.Go(func() {
				for _, query := range []string{"", "", "", fmt.Sprint("&version=", versions[i%days]), ""} {
					if status, got := n.send("GET /v1/tables/half/rows?limit=1"+query, nil, "Accept", csvType); string(got) != "day,depot\n0,1\n" {
						t.Errorf("a read got %d %.200q", status, got)
					}
				}
			})
		}
		readers.Wait()
		t.Logf("the reads took %v", time.Since(began))
		n.stall("/v1/tables/half/rows", csvType)
		if peak := n.peakMiB(); peak > mostMiB/2 {
			t.Errorf("the node took %d MiB", peak)
		}
	})
}

// Every other row of 60 million goes in one version, while other deletes ask for the same rows.
func TestAnyNumberOfScatteredRowsGoInOneDelete(t *testing.T) {
	const writes, rowsInWrite = 40, 1_500_000
	t.Parallel()
	n := start(t, time.Second)
	n.must("PUT /v1/tables/half", []byte(`{"columns":[{"name":"depot","type":"int"}]}`))
	body := gzipped([]byte("depot\n" + strings.Repeat("0\n1\n", rowsInWrite/2)))
	for range writes {
		n.must("POST /v1/tables/half/rows", body, "Content-Type", csvType, "Content-Encoding", "gzip")
	}
	counts := make([]int, 4)
	var deleting sync.WaitGroup
	for i := range counts {
		deleting.Go(func() {
			var receipt struct{ Rows int }
			if status, answer := n.send("DELETE /v1/tables/half/rows?where=depot.eq.0", nil); status != 200 || json.Unmarshal(answer, &receipt) != nil {
				t.Errorf("a delete got %d %s", status, answer)
			}
			counts[i] = receipt.Rows
		})
	}
	deleting.Wait()
	if slices.Sort(counts); !slices.Equal(counts, []int{0, 0, 0, writes * rowsInWrite / 2}) {
		t.Errorf("the deletes counted %v", counts)
	}
	n.awaitCheckpoint("half")
	if got := n.must("GET /v1/tables/half/rows?limit=2", nil, "Accept", csvType); string(got) != "depot\n1\n1\n" {
		t.Errorf("a read got %q", got)
	}
}
