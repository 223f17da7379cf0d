package bench

// List prices in dollars, for S3 Standard and EC2 in us-east-1. docs/reference/bench.md explains the bill.
const (
	putPrice      = 5.0 / 1e6 // also of a POST or a listing
	getPrice      = 0.4 / 1e6 // also of a HEAD
	gbMonthPrice  = 0.023
	corePrice     = 26 // a month
	gbAcrossPrice = 0.02
	// crossingShare of the traffic leaves its zone, when the parts are spread evenly over three.
	crossingShare = 2.0 / 3
	// storedRowBytes is what one of the load's rows takes once compacted (journal/4-merged-files.md).
	// A run is too short to measure it.
	storedRowBytes = 36
	monthSeconds   = 30 * 24 * 60 * 60
)

// Those of S3 Express One Zone, for pack stores.
const (
	expressPutPrice, expressGetPrice = 1.13 / 1e6, 0.03 / 1e6
	expressUploadPrice               = 0.0032 // a GB
	expressReadPrice                 = 0.0006 // a GB
	expressMonthPrice                = 0.11   // a GB
	// packSeconds is about how long a pack is kept: until its epoch has closed, the slowest
	// table has had a checkpoint, and the grace period has passed.
	packSeconds = 330
)

// MonthOfPuts returns the list price of so many PUTs a second.
func MonthOfPuts(perSecond float64) float64 { return perSecond * monthSeconds * putPrice }

// bill returns the parts of what a month would cost that went on as the measured time did.
// A part whose counters the cluster lacks is named in unmeasured instead.
func (r *Report) bill() (parts Summary, unmeasured []string) {
	months := r.Duration / monthSeconds
	add := func(name string, price float64, counters ...string) {
		sum := 0.0
		for _, counter := range counters {
			value, measured := r.Counters[counter]
			if !measured {
				unmeasured = append(unmeasured, name)
				return
			}
			sum += value
		}
		parts = append(parts, Figure{name, sum * price / months})
	}
	add("puts", putPrice, "puts")
	add("gets", getPrice, "gets")
	if _, zonal := r.Counters["pack_puts"]; zonal {
		add("pack puts", expressPutPrice, "pack_puts")
		add("pack gets", expressGetPrice, "pack_gets")
		// Reads are not counted in bytes. As if each pack were read once, they are half of the two copies.
		add("pack bytes", (expressUploadPrice+expressReadPrice/2+expressMonthPrice*packSeconds/monthSeconds)/1e9, "pack_bytes")
	}
	// The store's CPU is in the price of its requests, and the generator's is the clients'.
	add("cpu", corePrice*1.0/monthSeconds, "node_cpu_seconds", "catalog_cpu_seconds")
	if crossed := r.Counters["cross_zone_bytes"]; crossed > 0 { // Nodes that know their zones keep most of their readers' bytes within them.
		parts = append(parts, Figure{"traffic", (crossed + crossingShare*r.Counters["catalog_bytes"]) * gbAcrossPrice / 1e9 / months})
	} else {
		add("traffic", crossingShare*gbAcrossPrice/1e9, "peer_bytes", "catalog_bytes")
	}
	rows := float64(r.Counts.Rows) * float64(r.Shape.Shards) / float64(len(r.Shards))
	return append(parts, Figure{"storage", rows / months * storedRowBytes / 1e9 * gbMonthPrice}), unmeasured
}

func (s Summary) sum() (total float64) {
	for _, f := range s {
		total += f.Value
	}
	return total
}
