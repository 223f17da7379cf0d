package catalog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// Some releases of etcd, such as 3.5.28 and 3.6.5, tell a member's status only to root. This file is how a client with
// another user learns which members work, and how full they are.

const (
	// A page of metrics costs etcd far more than a status, so its figures are kept for between these times.
	shortestScrapeInterval, longestScrapeInterval = time.Second, 10 * time.Second
	maxMetricsBytes                               = 8 << 20
)

var errSizeUnknown = errors.New("etcd tells its size only to root, and its metrics cannot be read")

func onlyForRoot(err error) bool { return grpcstatus.Code(err) == codes.PermissionDenied }

// sightByReading asks for a linearizable read, which a member answers only if it has a leader. Who that is stays
// unknown, so every such member is as good as the leader, and a survey takes the quickest.
func (e *endpoint) sightByReading(ctx context.Context) (sighting, error) {
	read, err := e.kv.Range(ctx, &pb.RangeRequest{Key: []byte(epochKey), CountOnly: true})
	return sighting{term: read.GetHeader().GetRaftTerm(), best: true}, err
}

// scraper reads the catalog's size from the metrics that etcd publishes at its client URLs.
type scraper struct {
	mu    sync.Mutex
	until time.Time
	sizes *pb.StatusResponse
	err   error
}

// scrapedSizes returns a status that has only the sizes and the quota.
func (c *Client) scrapedSizes(ctx context.Context) (*pb.StatusResponse, error) {
	s := &c.room.scraper
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Now().Before(s.until) {
		return s.sizes, s.err
	}
	if s.sizes, s.err = c.scrape(ctx); s.err != nil {
		s.err = fmt.Errorf("%w: %w", errSizeUnknown, s.err)
	}
	if ctx.Err() == nil {
		fillsIn := time.Duration(roomForWrites(s.sizes)/fastestGrowth) * time.Second
		s.until = time.Now().Add(min(max(fillsIn, shortestScrapeInterval), longestScrapeInterval))
	}
	return s.sizes, s.err
}

func (c *Client) scrape(ctx context.Context) (*pb.StatusResponse, error) {
	page, err := url.JoinPath(c.router.current().url, "metrics")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, page, nil)
	if err != nil {
		return nil, err
	}
	transport := http.Transport{TLSClientConfig: c.config.TLS.Clone(), DialContext: socket.NewDialer(c.config.LocalIP, 0).DialContext, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", page, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxMetricsBytes))
	if err != nil {
		return nil, err
	}
	var sizes pb.StatusResponse
	for name, size := range map[string]*int64{
		"etcd_mvcc_db_total_size_in_bytes":        &sizes.DbSize,
		"etcd_mvcc_db_total_size_in_use_in_bytes": &sizes.DbSizeInUse,
		"etcd_server_quota_backend_bytes":         &sizes.DbSizeQuota,
	} {
		series := families[name].GetMetric()
		if len(series) == 0 {
			return nil, fmt.Errorf("%s lacks %s", page, name)
		}
		*size = int64(series[0].GetGauge().GetValue())
	}
	return &sizes, nil
}
