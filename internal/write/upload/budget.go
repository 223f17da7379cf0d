package upload

import (
	"slices"
	"time"
)

// The cluster has one balance, which gains the budget and loses every request, maintenance included.
// Uploaders space their packs by it, so packs get all that maintenance leaves. It may be overdrawn
// by a few seconds' worth, and the packs slow down as it nears that limit.
//
// Each node that may be asked to upload works that balance out for itself, from counts that all the
// others keep sending it. A count is of all that its process has ever requested, so a message that
// is lost, repeated or overtaken changes nothing, and a node that steps in knows what has been spent.

const (
	overdraft = 3 * time.Second
	// However deep the debt, a pack goes within longestGap. Beyond that it is the budget that gives way, not the writes.
	longestGap = 2 * time.Second
	// A request is on the balance after at most so many ticks: one at its node, one here, and the rest on the way.
	lateTicks = 4
)

type budget struct {
	m        *Machine
	balance  float64          // at most 0 after a tick: what is not spent in time is not saved up
	reported float64          // the part of it that OverBudget has told of
	unheard  float64          // what has gone beyond the overdraft since the node that reports was last heard from
	counts   map[string]count // the newest that has been charged, by address
	told     count            // this node's, as last sent
	ticked   time.Duration
	warned   time.Duration // when OverBudget was last emitted
	// Until firstUntil it reports as the first uploader does. Nodes rank each other by notices that may be late, so for a while none may think itself first.
	firstUntil time.Duration
	// What has been charged since the last tick, and between that and the one before.
	spent, spentBefore float64
}

type count struct {
	requests uint64
	at       time.Duration
}

// charge takes a node's new requests off the balance. Of those in a long silence it takes only the
// recent part, and after one it accepts a lower count, which is that of a new process.
func (b *budget) charge(address string, requests uint64) {
	old, known := b.counts[address]
	silence := max(b.m.now-old.at, overdraft)
	if requests < old.requests && silence == overdraft {
		return
	}
	if known && requests > old.requests {
		n := float64(requests-old.requests) * overdraft.Seconds() / silence.Seconds()
		b.balance, b.spent = b.balance-n, b.spent+n
	}
	b.counts[address] = count{requests, b.m.now}
}

// spend pays for a pack before the next Tick reports it.
func (b *budget) spend() { b.charge(b.m.Self, b.counts[b.m.Self].requests+uint64(b.m.RequestsPerPack)) }

func (b *budget) onTick(requests uint64) {
	m := b.m
	before := b.ticked
	if before > 0 && m.now-before > overdraft {
		requests = b.told.requests // The first count after a pause is taken for old, so what was requested on waking goes with the second.
	}
	// What is held back here covers an overdraft that is run up within the minute over which the budget is averaged.
	b.balance += m.Budget * (1 - overdraft.Minutes()) * (m.now - b.ticked).Seconds()
	b.ticked = m.now
	b.charge(m.Self, requests)
	uploaders := m.members[:min(1<<m.origin.splits+maxAsks-2, len(m.members))] // and those that would step in
	if requests != b.told.requests || m.now-b.told.at >= recent {
		b.told = count{requests, m.now}
		for _, to := range uploaders {
			m.send(to, &Message{Requests: requests})
		}
	}
	limit := max(m.Budget*overdraft.Seconds(), float64(m.RequestsPerPack))
	if m.rank < len(uploaders) {
		b.standBy(max(-limit-b.balance, 0), before)
	}
	if m.now-b.warned > time.Minute { // What was reported ahead must not excuse the overspend of a later minute.
		b.reported = max(b.reported, -limit)
	}
	// Only the first of them that is still heard from reports, or each request would be reported several times.
	heard := func(address string) bool { return m.now-b.counts[address].at < overdraft }
	if m.rank == 0 {
		b.firstUntil = m.now + overdraft
	}
	reports := m.now < b.firstUntil || m.rank < len(uploaders) && !slices.ContainsFunc(m.members[:max(m.rank, 0)], heard)
	if b.balance < -limit && reports {
		// The overdraft is reported too, which covers requests whose counts have yet to come. In a storm they are more than that.
		ahead := max(lateTicks*min(b.spent, b.spentBefore)-limit, 0)
		if untold := b.reported - b.balance + ahead; untold > 0 {
			m.emit(OverBudget{Requests: untold})
			b.warned = m.now
		} else {
			ahead -= untold
		}
		b.reported = -limit - ahead
	} else if b.balance >= 0 {
		b.reported = 0
	}
	b.balance = min(max(b.balance, -limit), 0)
	b.spent, b.spentBefore = 0, b.spent
}

// standBy keeps count of the overspend while another node should report it. If that one turns out to have stopped, this one does.
func (b *budget) standBy(overspent float64, lastTick time.Duration) {
	for _, address := range b.m.members[:max(b.m.rank, 0)] {
		if heard := b.counts[address].at; b.m.now-heard < overdraft {
			if heard > lastTick {
				b.unheard = 0
			}
			b.unheard += overspent
			return
		}
	}
	if b.unheard > 0 {
		b.m.emit(OverBudget{Requests: b.unheard})
		b.unheard = 0
	}
}

// gap returns the time between packs that a balance allows each of so many uploaders.
func (c *Config) gap(balance float64, uploaders int) time.Duration {
	if c.Budget == 0 {
		return 0
	}
	rate := max(c.Budget+balance/overdraft.Seconds(), c.Budget/maxStretch)
	return time.Duration(min(float64(uploaders*max(c.RequestsPerPack, 1))/rate, longestGap.Seconds()) * float64(time.Second))
}

// SlowestGap is the longest that the budget may make an uploader hold a write back.
func (c *Config) SlowestGap() time.Duration { return c.gap(0, maxStretch) }
