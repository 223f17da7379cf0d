package objects

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

// ProfileS3 imitates S3 Standard. Its PUTs are slower than those of Config.Latency but have a
// shorter tail, and its slow moments hit all requests together, so a second copy of a request
// gains much less.
const ProfileS3 = "s3"

// ProfileS3Together is ProfileS3, but PUTs that begin in the same tenth of a second share half of their variance. Copies gain less still.
const ProfileS3Together = "s3-together"

// ProfileS3LongTail is ProfileS3Together, but its slower PUTs are slower still: one of 128 KiB takes 200 ms at p99, and not 120.
const ProfileS3LongTail = "s3-long-tail"

// Profiles lists them all.
var Profiles = []string{ProfileS3, ProfileS3Together, ProfileS3LongTail, ProfileExpress}

// isStandard reports whether a profile imitates S3 Standard.
func isStandard(profile string) bool { return profile != "" && profile != ProfileExpress }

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
	// s3LongSpread is only for the half above the median. Were the other half wider too, a pack's copies would gain by it.
	s3LongSpread = 0.512
	// s3PerMiBRead is the 85 to 90 MB a second that Amazon tells clients to expect of one request.
	s3PerMiBRead = 12 * time.Millisecond

	s3SlowEvery, s3SlowFor, s3SlowFactor = time.Minute, 300 * time.Millisecond, 4
	// s3FirstSlow is counted from the store's start and not by the wall clock, so that two
	// benchmark runs of one length meet the same number of slow moments.
	s3FirstSlow = 30 * time.Second
)

// CheckLatency reports what is wrong with a Config's Latency and Profile.
func CheckLatency(latency time.Duration, profile string) error {
	switch {
	case profile != "" && !slices.Contains(Profiles, profile):
		return fmt.Errorf("there is no store profile %q: there are %s", profile, strings.Join(Profiles, ", "))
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
	case s.profile == ProfileS3LongTail && r.Method == http.MethodPut:
		return drawSkewedPut(r.ContentLength, time.Since(s.started), s3LongSpread)
	case isStandard(s.profile):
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
	return drawSkewedPut(size, uptime, s3PutSpread)
}

// drawSkewedPut is drawPutTogether with another spread for the times above the median.
func drawSkewedPut(size int64, uptime time.Duration, upperSpread float64) time.Duration {
	shared := rand.New(rand.NewPCG(uint64(uptime/(time.Second/10)), 0)).NormFloat64()
	z, spread := (shared+rand.NormFloat64())/math.Sqrt2, s3PutSpread
	if z > 0 {
		spread = upperSpread
	}
	return slowed(time.Duration(float64(s3PutMedian)*math.Exp(spread*z))+timeFor(size, s3PerMiB), uptime)
}

func drawExpressLatency(method string, size int64, uptime time.Duration) time.Duration {
	d := logNormal(expressOtherMedian, expressOtherSpread)
	if method == http.MethodPut {
		d = logNormal(expressPutMedian, expressPutSpread) + timeFor(size, expressPerMiB)
	}
	return slowed(d, uptime)
}

// Paced returns where to write the answer to a request, so that a GET's bytes take as long as they do with a profile.
func Paced(profile string, w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	switch {
	case profile == "" || r.Method != http.MethodGet:
		return w
	case profile == ProfileExpress:
		return &paced{ResponseWriter: w, perMiB: expressPerMiB, began: time.Now()}
	}
	return &paced{ResponseWriter: w, perMiB: s3PerMiBRead, began: time.Now()}
}

type paced struct {
	http.ResponseWriter
	perMiB time.Duration
	began  time.Time
	sent   int64
}

func (p *paced) Write(b []byte) (int, error) {
	p.sent += int64(len(b))
	if early := timeFor(p.sent, p.perMiB) - time.Since(p.began); early >= time.Millisecond { // A shorter sleep would overshoot.
		time.Sleep(early)
	}
	return p.ResponseWriter.Write(b)
}

// Unwrap is for http.ResponseController.
func (p *paced) Unwrap() http.ResponseWriter { return p.ResponseWriter }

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
