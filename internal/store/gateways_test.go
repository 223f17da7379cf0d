package store

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func gatewaysAt(addresses *[]string, rotates bool) (*gateways, chan *gateway) {
	open := func(address string) *gateway { return &gateway{address: address, transport: &http.Transport{}} }
	tried := make(chan *gateway, 100)
	gs := &gateways{
		byName: open(""), open: open, rotates: rotates,
		lookUp: func() ([]string, error) { return slices.Clone(*addresses), nil }, try: func(g *gateway) { tried <- g },
	}
	gs.choose(nil)
	synctest.Wait()
	for _, g := range gs.all {
		g.failed = false // as after its first trial
	}
	return gs, tried
}

func TestRequestsAvoidAGatewayThatHangsOrFailsUntilATrialPasses(t *testing.T) {
	for name, fault := range map[string]func(*gateways, *gateway){
		"hangs":   func(gs *gateways, g *gateway) { gs.ended(g, &exchange{err: errTimeout}, true); time.Sleep(time.Second) },
		"fails":   func(gs *gateways, g *gateway) { gs.ended(g, &exchange{err: &refusal{Status: 502}}, false) },
		"refuses": func(gs *gateways, g *gateway) { gs.ended(g, &exchange{err: &refusal{Status: 403}}, false) },
	} {
		synctest.Test(t, func(t *testing.T) {
			gs, tried := gatewaysAt(&[]string{"a", "b", "c"}, false)
			bad := gs.choose(nil)
			if gs.choose(bad) == bad {
				t.Error("a retry goes the same way")
			}
			if gs.sent(bad); gs.choose(nil) == bad {
				t.Error("a hedge goes the same way")
			}
			fault(gs, bad)
			for range 20 {
				g := gs.choose(nil)
				if gs.sent(g); g == bad {
					t.Fatalf("a request goes to a gateway that %s", name)
				}
			}
			if synctest.Wait(); len(tried) != 1 || <-tried != bad {
				t.Fatal("it did not get one trial")
			}
			gs.sent(bad)
			if gs.ended(bad, &exchange{err: &refusal{Status: 404}}, false); gs.choose(nil) != bad {
				t.Error("it is still passed over")
			}
		})
	}
}

func TestGatewaysFollowTheName(t *testing.T) {
	for _, rotates := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			addresses := []string{"a", "b"}
			gs, _ := gatewaysAt(&addresses, rotates)
			for _, step := range []struct{ named, want, wantIfRotating []string }{
				{[]string{"b", "c"}, []string{"b", "c"}, []string{"a", "b", "c"}},
				{[]string{"d"}, []string{"d"}, []string{"a", "b", "c", "d"}},
			} {
				addresses = step.named
				time.Sleep(2 * lookUpEvery)
				gs.choose(nil)
				synctest.Wait()
				var got []string
				for _, g := range gs.all {
					got, g.failed = append(got, g.address), false // as after its first trial
				}
				if rotates {
					step.want = step.wantIfRotating
				}
				if slices.Sort(got); !slices.Equal(got, step.want) {
					t.Errorf("the name has %v, and the gateways are %v", step.named, got)
				}
			}
		})
	}
}

func TestANewAddressGetsNoRequestUntilItHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addresses := []string{"a"}
		gs, tried := gatewaysAt(&addresses, false)
		addresses = []string{"a", "b"}
		gs.refresh()
		if gs.sent(gs.all[0]); gs.choose(nil).address != "a" {
			t.Error("a request goes to an address that has never answered")
		}
		g := <-tried
		gs.sent(g)
		if gs.ended(g, &exchange{err: &refusal{Status: 404}}, false); gs.choose(nil).address != "b" {
			t.Error("it is passed over after its trial")
		}
	})
}
