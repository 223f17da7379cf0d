package store

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"golang.org/x/sync/semaphore"
)

// The bucket and region of a store whose configuration names none.
const (
	DefaultBucket = "turntable"
	DefaultRegion = "us-east-1"
)

// methodList is a GET on the wire, but S3 charges for it as for a PUT.
const methodList = "LIST"

// Methods lists the kinds of request that Config.OnRequest tells apart. A bulk delete is a POST.
var Methods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, methodList, http.MethodDelete}

// Config says where a bucket is and how to sign for it.
type Config struct {
	// URL is http[s]://host:port[/bucket[/prefix]], or s3://bucket[/prefix] for Amazon S3
	// (or for the server that the AWS configuration names). It may end in ?sse=KIND&kms-key=ARN.
	URL string
	// Region defaults to that of the AWS configuration, and then to DefaultRegion.
	Region string
	// LocalIP, if set, is the address to dial from.
	LocalIP net.IP
	// AccessKey and SecretKey, if set, are used whatever the AWS credential chain has.
	AccessKey, SecretKey string
	// FallbackAccessKey and FallbackSecretKey are used with an http[s] URL if the chain has no
	// keys short of asking EC2's metadata service, or if the store says that it doesn't know them.
	FallbackAccessKey, FallbackSecretKey string
	// ShortLived has the folders in which Delete leaves no versions behind, if the bucket keeps those.
	ShortLived []string
	// LastWait is the least time that a request waits after it has timed out and been sent again. It is for a
	// command, which ends at its first error, and so cannot learn from one that the store is slow.
	LastWait time.Duration
	// OnRequest, if set, is called for each request sent, retries included, with one of Methods.
	OnRequest func(method string, bodyBytes int)
	// OnThrottled, if set, is called whenever the store tells a PUT to slow down, even if a retry succeeds.
	OnThrottled func()
	// OnGetThrottled is the same for a GET.
	OnGetThrottled func()
	// BeforeSending, if set, is called before any bytes go to the store. It may wait, and its error fails the request.
	BeforeSending func() error
}

// S3 is a Store in any server that speaks Amazon's S3 protocol.
//
// It uses the AWS SDK's signer and credential chain over plain net/http. The SDK's own S3
// client costs twice the CPU for each request: see journal/1-store-client.md.
type S3 struct {
	endpoint        url.URL // scheme and host
	host, root      string  // of requests: the bucket is named in one or the other
	bucket, prefix  string
	region, service string      // that requests are signed for
	sts             sts.Options // says only where roles are assumed
	amazon          bool        // it is Amazon S3 itself, which has no disk that could be swapped

	encryption encryption
	versioning versioning
	// These are true unless the AWS configuration wants checksums only when they are required.
	sendsCRC, asksForCRC bool

	keys, fallback aws.CredentialsProvider
	fallenBack     atomic.Bool
	required       atomic.Pointer[requirement]
	restarts       restarts
	date           atomic.Pointer[toldTime] // see Clock
	room           atomic.Pointer[int64]    // see Room
	packBytes      atomic.Int64             // see PackBytes
	fullAnswers    atomic.Uint64            // see FullAnswers
	noRoom         atomic.Bool              // see SetNoRoom
	signer         *v4.Signer
	gateways       gateways
	onRequest      func(method string, bodyBytes int)
	onThrottled    func()
	onGetThrottled func()
	waitingOut     chan struct{}       // held by the patient request that is being repeated
	reads          *semaphore.Weighted // of maxReads

	readPace, changePace pace
	lingering            [len(lingerTiers)]atomic.Int64 // the places that are taken
	open                 context.Context                // ends with Close
	close                context.CancelFunc
	lastWait             time.Duration
}

var _ Store = (*S3)(nil)

// Open sends no request, so that a node can start while the store is down.
func Open(ctx context.Context, c Config) (*S3, error) {
	u, err := url.Parse(c.URL)
	if err != nil || u.Host == "" || u.User != nil || (u.Scheme != "s3" && u.Scheme != "http" && u.Scheme != "https") {
		// The URL stays out of the message: it may hold a secret.
		return nil, fmt.Errorf("the store's URL must look like http://host:port/bucket or s3://bucket/prefix")
	}
	chain, err := config.LoadDefaultConfig(ctx)
	if err != nil {
		return nil, fmt.Errorf("reading the AWS configuration: %w", err)
	}
	chain.Region = cmp.Or(c.Region, chain.Region, DefaultRegion)
	s := &S3{
		region:      chain.Region,
		service:     "s3",
		keys:        chainKeys(chain),
		versioning:  versioning{folders: c.ShortLived},
		sendsCRC:    chain.RequestChecksumCalculation != aws.RequestChecksumCalculationWhenRequired,
		asksForCRC:  chain.ResponseChecksumValidation != aws.ResponseChecksumValidationWhenRequired,
		signer:      v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		lastWait:    c.LastWait,
		onRequest:   c.OnRequest,
		onThrottled: c.OnThrottled, onGetThrottled: c.OnGetThrottled,
		waitingOut: make(chan struct{}, 1),
		reads:      semaphore.NewWeighted(maxReads),
	}
	s.open, s.close = context.WithCancel(context.Background())
	var authorities *tls.Config
	// The SDK has put the authorities of AWS_CA_BUNDLE into a client of its own.
	if sdk, ok := chain.HTTPClient.(*awshttp.BuildableClient); ok && sdk.GetTransport().TLSClientConfig.RootCAs != nil {
		authorities = &tls.Config{RootCAs: sdk.GetTransport().TLSClientConfig.RootCAs}
	}
	if err := s.locate(ctx, u, chain); err != nil {
		return nil, fmt.Errorf("the store's endpoint: %w", err)
	}
	open := gatewayOpener(c.LocalIP, authorities, c.BeforeSending)
	s.gateways.open = func(address string) *gateway { return s.withChecks(open(address)) }
	s.gateways.byName = s.gateways.open("")
	s.findGateways(c.LocalIP)
	if s.encryption, err = parseEncryption(u.RawQuery); err != nil {
		return nil, err
	}
	switch {
	case c.AccessKey != "":
		s.keys = credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, "")
	case c.FallbackAccessKey != "" && u.Scheme != "s3":
		s.fallback = credentials.NewStaticCredentialsProvider(c.FallbackAccessKey, c.FallbackSecretKey, "")
		// The metadata service is the chain's last resort, and off EC2 asking it takes seconds.
		s.fallenBack.Store(isInstanceRole(chain))
	}
	if u.Scheme == "s3" && isDirectoryBucket(s.bucket) {
		s.signInToDirectoryBucket(chain)
	}
	return s, nil
}

// Location returns s3://bucket or s3://bucket/prefix: an object's URI is that, a slash and its key.
func (s *S3) Location() string { return strings.TrimSuffix("s3://"+s.bucket+"/"+s.prefix, "/") }

// Endpoint returns the server's URL, without the bucket.
func (s *S3) Endpoint() string { return s.endpoint.String() }

// Region returns the region that requests are signed for.
func (s *S3) Region() string { return s.region }

// Close hangs up idle connections, and the requests that linger.
func (s *S3) Close() {
	s.close()
	s.gateways.closeIdle()
}
