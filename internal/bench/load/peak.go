package load

import "math"

// The peak day at scale 1: far more depots than the Harrowgate load has, each of which sends less.
const (
	PeakRate      = 100_000 // writes a second
	PeakTables    = 10_000
	PeakDepots    = 1_000_000
	PeakLookups   = 5_000 // a second
	PeakFollowers = 1_000

	// With this exponent, about 2,000 of the tables are written in any second.
	peakExponent = 1.43
	// The mean of these sizes is five rows.
	peakMedian, peakSpread = 3, 1
)

// peakWeights gives half of all writes to one table, and the rest to a Zipf tail.
func peakWeights(tables int) []float64 {
	weights := make([]float64, tables)
	for rank := 1; rank < tables; rank++ {
		weights[rank] = math.Pow(float64(rank), -peakExponent)
		weights[0] += weights[rank]
	}
	weights[0] = max(weights[0], 1)
	return weights
}
