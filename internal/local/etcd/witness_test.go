package etcd

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/ports"
)

// The timer is off, as it is in effect between two of its ticks.
func TestAQuorumsWitnessesKnowOfAWriteBeforeItIsAcknowledged(t *testing.T) {
	tr, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	base, release, err := ports.Reserve([]int{0, 1, 2, 3, 4, 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	addresses, members := []string{ports.Loopback(base), ports.Loopback(base + 2), ports.Loopback(base + 4)}, make([]*Member, 3)
	var starts sync.WaitGroup
	for i, address := range addresses {
		config := Config{Dir: t.TempDir(), Listen: address, Members: addresses, Trust: tr, Log: slog.New(slog.DiscardHandler), witnessEvery: time.Hour}
		starts.Go(func() {
			m, err := Start(ctx, config)
			if members[i] = m; err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(m.Close)
		})
	}
	if starts.Wait(); t.Failed() {
		return
	}
	client, err := members[0].client([]string{"https://" + addresses[0]})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	notes := func() (all [3]string) {
		for i, m := range members {
			note, err := os.ReadFile(m.witness.Load().file.Name())
			if all[i] = string(note); err != nil {
				t.Fatal(err)
			}
		}
		return all
	}
	for n := 0; n < 20; {
		before := notes()
		if _, err := client.Put(ctx, "account", fmt.Sprint(n)); ctx.Err() != nil {
			t.Fatal("after acknowledged writes, most members would still trust a disk from before them")
		} else if err != nil {
			continue // The leader may be changing.
		}
		moved := 0
		for i, note := range notes() {
			if note != before[i] {
				moved++
			}
		}
		if n++; moved < 2 {
			n = 0 // The members may still be connecting to each other.
		}
	}
}
