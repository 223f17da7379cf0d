package write

import (
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
)

// headStart is how long a swap has left before the one behind it does. etcd serves requests side by side, and refuses one that overtakes its parent.
const headStart = time.Millisecond

// departures is what the driver keeps of a group's swaps in flight.
type departures struct {
	looks []look
	// clear is closed once the last request has had its head start.
	clear chan struct{}
}

// look is shared by all copies of a swap, since otherwise one copy might land after another had been refused.
type look struct {
	of *table.Swap
	// result returns the swap to send, and the objects for whose sake it will be refused.
	result func() (table.Swap, []string)
}

func (d *departures) lookAt(swap *table.Swap, lookFor func(table.Swap) (table.Swap, []string)) look {
	if i := slices.IndexFunc(d.looks, func(l look) bool { return l.of == swap }); i >= 0 {
		return d.looks[i]
	}
	settled := len(d.looks)
	if swap.Behind != 0 {
		settled = max(settled+1-commit.MaxFlights, 0)
	}
	l := look{swap, sync.OnceValues(func() (table.Swap, []string) { return lookFor(*swap) })}
	d.looks = append(slices.Delete(d.looks, 0, settled), l)
	return l
}

// lineUp returns a function that waits until a request may leave. It must be called once.
func (d *departures) lineUp(swap *table.Swap) (ready func()) {
	if swap.Serial == 0 && swap.Behind == 0 {
		return func() {}
	}
	ahead, own := d.clear, make(chan struct{})
	d.clear = own
	return func() {
		if swap.Behind != 0 {
			<-ahead
		}
		time.AfterFunc(headStart, func() { close(own) })
	}
}

// sendSwap is called within a step. So a swap neither waits until the last one's results are sent, nor stands in line behind the goroutines that those wake.
func (s *Service) sendSwap(session table.Incarnation, swap commit.Swap) {
	call := s.swap(swap.Swap)
	go s.stacks.Run(func() { s.post(machine.Returned{Session: session, Event: call()}) })
}

// swap must be called in the order of the machine's effects. The function that it returns makes the request.
func (s *Service) swap(swap *table.Swap) func() commit.Event {
	d := &s.departures[swap.Group]
	look, ready := d.lookAt(swap, s.lookFor), d.lineUp(swap)
	return func() commit.Event {
		began := time.Now()
		sent, missing := look.result()
		refusal, head, err := s.config.Catalog.SwapWhen(s.ctx, &sent, ready)
		s.metrics.swapped(swap, refusal, err, began)
		return commit.Swapped{
			Swap: swap, Refusal: refusal, Head: head, Missing: missing, Unknown: err != nil,
			Lane: s.config.Catalog.LaneSeen(swap.Group), LastSwap: s.config.Catalog.SwapSeen(),
		}
	}
}
