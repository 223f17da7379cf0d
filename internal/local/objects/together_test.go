package objects

import (
	"math"
	"testing"
	"time"
)

func TestPutsThatGoTogetherShareHalfTheirVariance(t *testing.T) {
	const pairs = 20_000
	var variance, covariance float64
	for i := range pairs {
		at := time.Duration(i) * s3SlowEvery // which is never a slow moment
		draw := func() float64 { return math.Log(float64(drawPutTogether(0, at)) / float64(s3PutMedian)) }
		a, b := draw(), draw()
		variance, covariance = variance+a*a/pairs, covariance+a*b/pairs
	}
	if math.Abs(math.Sqrt(variance)-s3PutSpread) > 0.02 || math.Abs(covariance/variance-0.5) > 0.05 {
		t.Errorf("a spread of %.3f, and a correlation of %.2f", math.Sqrt(variance), covariance/variance)
	}
}
