package upload

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// On a store that charges by the request, a pack every 4 ms costs over $3,000 a month however few writes it has. So unless the operator
// has set a budget, the packs follow the load: an uploader earns them with time and with its writes, and sends only those that it has earned.
// A write at a light load so waits for the next pack, which is at most 50 ms away. journal/r7-the-bill-follows-the-load.md has the figures.

const (
	// A node can't know a store's prices. Those that charge are remote services, and take at least chargingLatency for a PUT.
	chargingLatency = 15 * time.Millisecond
	// An uploader earns leastPacks a second, and one more for every writesPerPack beyond fewWrites a second.
	leastPacks, fewWrites, writesPerPack = 20, 250, 5
	// A write of more than writeBytes counts as several.
	writeBytes = 4 << 10
	// It counts the writes of about the last loadLasts, so that it soon follows a burst.
	loadLasts = 250 * time.Millisecond
	// It saves at most mostSaved packs. The last few are kept for new writes, and not spent on early copies.
	mostSaved, keptForNew = 40, 8
	packsForStamp         = 4
)

// FormatAwaited is the format from which a request says that a client waits for its stamp.
const FormatAwaited = table.FormatContracts

type purse struct {
	packs  float64 // earned and not sent
	writes float64 // taken lately
	at     time.Duration
}

// rate returns the packs that it earns in a second.
func (p *purse) rate() float64 {
	return leastPacks + max(p.writes/loadLasts.Seconds()-fewWrites, 0)/writesPerPack
}

// PacksAt estimates the packs a second of a steady load of small writes, with default settings. It is false if the store is too quick to be taken to charge.
func PacksAt(writesPerSecond float64, put time.Duration) (packs float64, sparing bool) {
	p := purse{writes: writesPerSecond * loadLasts.Seconds()}
	return min(p.rate(), 1/defaultGap.Seconds()), put >= chargingLatency
}

func (p *purse) refill(now time.Duration) {
	elapsed := (now - p.at).Seconds()
	p.packs = min(p.packs+elapsed*p.rate(), mostSaved)
	p.writes, p.at = p.writes/(1+elapsed/loadLasts.Seconds()), now
}

func (p *purse) count(bytes int) { p.writes += max(float64(bytes)/writeBytes, 1) }

// earnForStamp pays for the packs of a stamp that a client waits for. Those are rare, but each is a second wait for the store, and some requests need many in a row.
func (p *purse) earnForStamp() { p.packs = min(p.packs+packsForStamp, mostSaved) }

func (p *purse) spend() { p.packs = max(p.packs-1, 0) }

// affordsAt returns from when the uploader has so many packs to spend.
func (u *uploader) affordsAt(packs float64) time.Duration {
	p := &u.purse
	if p.packs >= packs || !u.isSparing() {
		return 0
	}
	return p.at + time.Duration((packs-p.packs)/p.rate()*float64(time.Second)) + time.Microsecond
}

// isSparing reports whether the purse bounds this uploader's packs. Bulk packs, and those of several uploaders, are paid for by their bytes.
func (u *uploader) isSparing() bool {
	return u.m.Sparing && u.sharers == 1 && u.latency.value >= chargingLatency
}
