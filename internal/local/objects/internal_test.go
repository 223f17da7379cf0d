package objects

import (
	"bufio"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// Every published figure "with cloud latency" rests on this distribution.
func TestLatencyHasItsMedianAndFiveTimesThatAtP99(t *testing.T) {
	draws := make([]time.Duration, 200_000)
	for i := range draws {
		draws[i] = drawLatency(25 * time.Millisecond)
	}
	slices.Sort(draws)
	p50, p99 := draws[len(draws)/2], draws[len(draws)*99/100]
	if (p50-25*time.Millisecond).Abs() > time.Millisecond || (p99-125*time.Millisecond).Abs() > 6*time.Millisecond {
		t.Errorf("p50 %v, p99 %v", p50, p99)
	}
}

// The request was signed by botocore: the Go SDK can't make one like it.
func TestASignedLengthOfZero(t *testing.T) {
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(`POST /turntable/k%3Dv/a%20b?uploads HTTP/1.1
Host: store:7900
Content-Length: 0
X-Amz-Date: 20270104T093611Z
X-Amz-Content-SHA256: e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855
Authorization: AWS4-HMAC-SHA256 Credential=access/20270104/us-east-1/s3/aws4_request, SignedHeaders=content-length;host;x-amz-content-sha256;x-amz-date, Signature=64a447fbae84545c776316331052b067613d7107f16bbece98178ecb1c8ea7cd

`)))
	if err != nil {
		t.Fatal(err)
	}
	claimed, _ := parseSignature(r)
	if got, err := newAccount(Keys{"access", "secret"}, nil).sign(r, claimed); err != nil || got != claimed.value {
		t.Errorf("got %q, %v", got, err)
	}
}
