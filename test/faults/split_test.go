package faults

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/test/cluster"
)

// whileSplit injects faults while a second client sends more bytes than one uploader takes.
func whileSplit(t *testing.T, faults ...string) {
	verifying(t, func(c *cluster.Cluster) bench.Config {
		nodes := []string{"node-1", "node-2", "node-3", "node-4"}
		// All of a group's small writes go to one uploader, and tables that are made in a row are in different groups.
		ballast := []string{"/v1/tables/ballast_1", "/v1/tables/ballast_2"}
		for _, path := range ballast {
			c.Caller(nodes[0], time.Minute).Expect(t, http.StatusCreated, http.MethodPut, path, `{"columns":[{"name":"s","type":"string"}]}`)
		}
		var body strings.Builder
		for body.Len() < 30_000 {
			fmt.Fprintf(&body, "{\"s\":%q}\n", rand.Text()+rand.Text()+rand.Text()+rand.Text())
		}
		// 128 writers send about 28 MB a second at first, and 14 once the uploaders have split.
		var period atomic.Int64
		period.Store(int64(128 * time.Millisecond))
		var writers sync.WaitGroup
		t.Cleanup(writers.Wait)
		for i := range 128 {
			caller := c.Caller(nodes[i%len(nodes)], time.Second)
			writers.Go(func() {
				for t.Context().Err() == nil {
					next := time.After(time.Duration(period.Load()))
					caller.Call(http.MethodPost, ballast[i/len(nodes)%len(ballast)]+"/rows", body.String())
					<-next
				}
			})
		}
		packs := map[string]float64{}
		cluster.Eventually(t, 30*time.Second, func() error {
			var uploaders int
			for _, node := range nodes {
				packs[node] = c.Metric(node, "turntable_packs_total")
			}
			time.Sleep(2 * time.Second)
			for _, node := range nodes {
				if c.Metric(node, "turntable_packs_total") > packs[node]+60 {
					uploaders++
				}
			}
			if uploaders < 2 {
				return errors.New("the uploaders have not split, which proves nothing")
			}
			return nil
		})
		period.Store(2 * period.Load())
		return lightLoad(c)
	}, nil, faults)
}

func TestOneOfSeveralUploadersKilled(t *testing.T) { whileSplit(t, "kill:uploader") }
func TestOneOfSeveralUploadersPaused(t *testing.T) { whileSplit(t, "pause:uploader") }

func TestCutOneOfSeveralUploadersOff(t *testing.T) {
	needFirewall(t)
	whileSplit(t, "cut-store:uploader", "cut-node:uploader")
}
