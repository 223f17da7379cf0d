package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// A replicated store's name has several addresses, and any one of them may hang or fail. So each has connections of its own.
// A request goes to the least busy of those that answer, which also sends its hedges elsewhere, and a retry avoids the
// last attempt's. One that has stopped answering gets only a trial now and then, for which no caller waits.

const (
	// maxGateways is as many addresses as Amazon gives in one answer.
	maxGateways = 8
	// lookUpEvery is how long the name's addresses are relied on.
	lookUpEvery = 10 * time.Second
	// A gateway is passed over once it has owed an answer for passOverAfter. It then gets a trial every tryEvery.
	passOverAfter, tryEvery = 300 * time.Millisecond, 2 * time.Second
)

// gateway is one way to the store.
type gateway struct {
	address   string // "" leaves it to the dialer
	transport *http.Transport
	silence   silence
	vouching  vouching
	sightings sightings

	// These are guarded by gateways.mu.
	busy      int
	owesSince time.Time // when the first request since its last answer was sent
	failed    bool      // its last answer was a failure of its own, or it has given none yet
	tried     time.Time
}

func (g *gateway) isPassedOver(now time.Time) bool {
	return g.failed || !g.owesSince.IsZero() && now.Sub(g.owesSince) > passOverAfter
}

type gatewayKey struct{}

// through sends all requests with ctx one way.
func through(ctx context.Context, g *gateway) context.Context {
	return context.WithValue(ctx, gatewayKey{}, g)
}

type gateways struct {
	// byName serves until the name has been looked up, and for an IP address or behind a proxy. Its connections may lead to different addresses.
	byName *gateway
	open   func(address string) *gateway
	// lookUp returns the name's addresses. If rotates is set, those are only some of many, and others stay good.
	lookUp  func() ([]string, error)
	rotates bool
	// try sends a request that changes nothing.
	try func(*gateway)

	mu       sync.Mutex
	all      []*gateway
	lookedUp time.Time
}

// choose returns the gateway for a request, which is another than last if one will do. sent and then ended must follow.
func (gs *gateways) choose(last *gateway) *gateway {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	now := time.Now()
	if gs.lookUp != nil && now.Sub(gs.lookedUp) > lookUpEvery {
		gs.lookedUp = now
		go gs.refresh()
	}
	// Equals are taken in the same order, so that a light load keeps a few connections warm.
	best, least := gs.byName, 0
	for i, g := range gs.all {
		const retried, failed, passedOver = 1 << 20, 1 << 21, 1 << 22
		cost := g.busy
		if g == last {
			cost += retried
		}
		if g.failed { // One that is only slow is better.
			cost += failed
		}
		if g.isPassedOver(now) {
			if cost += passedOver; now.Sub(g.tried) > tryEvery {
				g.tried = now
				go gs.try(g)
			}
		}
		if i == 0 || cost < least {
			best, least = g, cost
		}
	}
	return best
}

func (gs *gateways) sent(g *gateway) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if g.busy++; g.owesSince.IsZero() {
		g.owesSince = time.Now()
	}
}

// ended takes a request's outcome. One that was hung up on tells nothing.
func (gs *gateways) ended(g *gateway, e *exchange, hungUp bool) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if g.busy--; !hungUp || e.err == nil {
		g.owesSince, g.failed = time.Time{}, e.blamesGateway()
	}
}

// blamesGateway reports whether another gateway might have done better. One with a wrong clock or old keys refuses quickly, so it would be the least busy.
func (e *exchange) blamesGateway() bool {
	refused, ok := errors.AsType[*refusal](e.err)
	return !e.isConclusive() && !isThrottled(e.err) || ok && refused.Status == http.StatusForbidden
}

// refresh keeps the gateways that it has if the name can't be looked up.
func (gs *gateways) refresh() {
	addresses, err := gs.lookUp()
	if err != nil {
		return
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	gs.mu.Lock()
	defer gs.mu.Unlock()
	now := time.Now()
	gs.all = slices.DeleteFunc(gs.all, func(g *gateway) bool {
		listed := slices.Index(addresses, g.address)
		if listed >= 0 {
			addresses = slices.Delete(addresses, listed, listed+1)
		}
		spare := len(gs.all) == maxGateways && g.isPassedOver(now) && len(addresses) > 0
		goes := spare || listed < 0 && (!gs.rotates || g.isPassedOver(now))
		if goes {
			g.transport.CloseIdleConnections()
		}
		return goes
	})
	for _, address := range addresses {
		if len(gs.all) < maxGateways {
			g := gs.open(address)
			g.failed, gs.all = true, append(gs.all, g)
		}
	}
}

func (gs *gateways) closeIdle() {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	for _, g := range append([]*gateway{gs.byName}, gs.all...) {
		g.transport.CloseIdleConnections()
	}
}

// findGateways sends nothing, and looks nothing up before the first request.
func (s *S3) findGateways(localIP net.IP) {
	gs := &s.gateways
	gs.rotates = s.amazon
	gs.try = func(g *gateway) {
		r := request{method: http.MethodHead, key: s.prefix + "no-such-object"}
		e := (&attempts{S3: s, request: r, payloadHash: hashOf(nil)}).send(s.open, g, s.fallenBack.Load())
		defer e.hangUp()
		select {
		case <-e.done:
		case <-time.After(tryEvery):
		}
	}
	target := s.endpoint
	target.Host = s.host
	if proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &target}); proxy != nil || net.ParseIP(target.Hostname()) != nil {
		return
	}
	gs.lookUp = func() (addresses []string, _ error) {
		ctx, cancel := context.WithTimeout(s.open, lookUpEvery)
		defer cancel()
		found, err := net.DefaultResolver.LookupIPAddr(ctx, target.Hostname())
		for _, a := range found {
			if localIP == nil || (a.IP.To4() == nil) == (localIP.To4() == nil) {
				addresses = append(addresses, a.String())
			}
		}
		return addresses, err
	}
}
