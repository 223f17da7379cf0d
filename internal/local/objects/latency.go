package objects

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// ProfileS3 imitates S3 Standard. Its PUTs are slower than those of Config.Latency but have a
// shorter tail, and its slow moments hit all requests together, so a second copy of a request
// gains much less.
const ProfileS3 = "s3"

// ProfileS3Together is ProfileS3, but PUTs that begin in the same tenth of a second share half of their variance. Copies gain less still.
const ProfileS3Together = "s3-together"

// ProfileExpress imitates S3 Express One Zone, whose listings come in no order and cannot start after a key.
const ProfileExpress = "s3-express"

// The figures of ProfileExpress. It has the slow moments of ProfileS3, but each store at its own time.
const (
	expressPutMedian, expressPutSpread     = 7 * time.Millisecond, 0.3
	expressOtherMedian, expressOtherSpread = 4 * time.Millisecond, 0.4
	expressPerMiB                          = 10 * time.Millisecond
)

// The figures of ProfileS3. The spreads are the σ of a log-normal distribution.
const (
	s3PutMedian, s3PutSpread     = 60 * time.Millisecond, 0.29
	s3OtherMedian, s3OtherSpread = 27 * time.Millisecond, 0.62
	s3PerMiB                     = 20 * time.Millisecond

	s3SlowEvery, s3SlowFor, s3SlowFactor = time.Minute, 300 * time.Millisecond, 4
	// s3FirstSlow is counted from the store's start and not by the wall clock, so that two
	// benchmark runs of one length meet the same number of slow moments.
	s3FirstSlow = 30 * time.Second
)

// CheckLatency reports what is wrong with a Config's Latency and Profile.
func CheckLatency(latency time.Duration, profile string) error {
	switch {
	case !slices.Contains([]string{"", ProfileS3, ProfileS3Together, ProfileExpress}, profile):
		return fmt.Errorf("there is no store profile %q: there are %s, %s and %s", profile, ProfileS3, ProfileS3Together, ProfileExpress)
	case profile != "" && latency != 0:
		return errors.New("give the store a profile or a latency, not both")
	}
	return nil
}

// delay returns how much longer a request is to take.
func (s *Server) delay(r *http.Request) time.Duration {
	switch {
	case s.profile == ProfileS3Together && r.Method == http.MethodPut:
		return drawPutTogether(r.ContentLength, time.Since(s.started))
	case s.profile == ProfileS3 || s.profile == ProfileS3Together:
		return drawS3Latency(r.Method, r.ContentLength, time.Since(s.started))
	case s.profile == ProfileExpress:
		return drawExpressLatency(r.Method, r.ContentLength, time.Since(s.started)+s.phase)
	case s.latency > 0:
		return drawLatency(s.latency)
	}
	return 0
}

func drawLatency(median time.Duration) time.Duration {
	const z99 = 2.3263 // standard deviations from the median to p99
	return logNormal(median, math.Log(5)/z99)
}

func drawS3Latency(method string, size int64, uptime time.Duration) time.Duration {
	d := logNormal(s3OtherMedian, s3OtherSpread)
	if method == http.MethodPut {
		d = logNormal(s3PutMedian, s3PutSpread) + timeFor(size, s3PerMiB)
	}
	return slowed(d, uptime)
}

func drawPutTogether(size int64, uptime time.Duration) time.Duration {
	const spread = s3PutSpread / math.Sqrt2
	shared := rand.New(rand.NewPCG(uint64(uptime/(time.Second/10)), 0)).NormFloat64()
	median := time.Duration(float64(s3PutMedian) * math.Exp(spread*shared))
	return slowed(logNormal(median, spread)+timeFor(size, s3PerMiB), uptime)
}

func drawExpressLatency(method string, size int64, uptime time.Duration) time.Duration {
	d := logNormal(expressOtherMedian, expressOtherSpread)
	if method == http.MethodPut {
		d = logNormal(expressPutMedian, expressPutSpread) + timeFor(size, expressPerMiB)
	}
	return slowed(d, uptime)
}

// timeFor takes a size that is the client's word, and is not checked yet.
func timeFor(size int64, perMiB time.Duration) time.Duration {
	return time.Duration(min(max(size, 0), 5<<30)) * perMiB >> 20
}

func slowed(d, uptime time.Duration) time.Duration {
	if (uptime+s3SlowEvery-s3FirstSlow)%s3SlowEvery < s3SlowFor {
		d *= s3SlowFactor
	}
	return d
}

func logNormal(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*rand.NormFloat64()))
}
