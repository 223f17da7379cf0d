// Package objects is the bundled object store: the part of Amazon's S3 protocol that
// Turntable and the common table readers use, for one bucket kept by package disk.
package objects

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/local/objects/disk"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// HealthPath answers 200 to anyone while the store is serving.
const HealthPath = "/healthz"

// Keys is an access key and its secret.
type Keys struct{ Access, Secret string }

// EngineAccess is all that any outside engine may do, to any table.
var EngineAccess = store.Access{
	Read: table.AllEnginePrefixes(), Write: []string{table.StagingPrefix}, Stray: table.StrayDeletes(table.AllEnginePrefixes()),
}

// Config describes a store.
// The switches that are off by default are explained at their flags, in cmd/turntable/store.go.
type Config struct {
	Dir  string
	Keys Keys
	// ReadOnlyKeys, if set, may get and list, and nothing else.
	ReadOnlyKeys Keys
	// EngineKeys, if set, have EngineAccess.
	EngineKeys Keys
	// Latency imitates cloud storage: each request takes this much longer at the median,
	// log-normal, and five times this at p99.
	Latency time.Duration
	// Profile, in place of Latency, imitates a real store. It is one of Profiles.
	Profile string
	// OrderedListings leaves ProfileExpress only its latency, so that it can be a main store.
	OrderedListings bool
	Throttle        Throttle
	// Foreign has it pass for any S3 server. See foreign.go.
	Foreign bool
	// AcceptLoss gives up the objects whose records in the log are damaged.
	AcceptLoss bool
}

// Server is an open store.
type Server struct {
	disk       *disk.Disk
	suspects   suspects
	accounts   map[string]*account
	sessionKey []byte // from which temporary keys are derived
	latency    time.Duration
	profile    string
	throttle   throttle
	foreign    bool
	started    time.Time
	start      string        // see store.StartHeader
	phase      time.Duration // sets its slow moments apart from other stores'
	// unordered makes it list as a directory bucket does.
	unordered    bool
	clientsBytes int64
}

// Open recovers the store in c.Dir, or makes an empty one.
func Open(c Config) (*Server, error) {
	if err := CheckLatency(c.Latency, c.Profile); err != nil {
		return nil, err
	}
	s := &Server{
		latency: c.Latency, profile: c.Profile, throttle: newThrottle(c.Throttle, c.Profile), foreign: c.Foreign, started: time.Now(), clientsBytes: clientsBytes,
		start: strconv.FormatUint(rand.Uint64(), 36), phase: rand.N(s3SlowEvery), unordered: c.Profile == ProfileExpress && !c.OrderedListings,
		accounts: map[string]*account{c.Keys.Access: newAccount(c.Keys, nil)}, sessionKey: []byte("sessions " + c.Keys.Secret),
	}
	for keys, access := range map[*Keys]store.Access{&c.ReadOnlyKeys: {Read: []string{""}}, &c.EngineKeys: EngineAccess} {
		if s.accounts[keys.Access] != nil {
			return nil, errors.New("the store's access keys must all differ")
		}
		if *keys != (Keys{}) {
			s.accounts[keys.Access] = newAccount(*keys, new(access.Policy(store.DefaultBucket, "")))
		}
	}
	for _, a := range s.accounts {
		if a.keys.AccessKeyID == "" || a.keys.SecretAccessKey == "" {
			return nil, errors.New("an access key and a secret key go together")
		}
	}
	var err error
	open := disk.Open
	if c.AcceptLoss {
		open = disk.OpenAcceptingLoss
	}
	if s.disk, err = open(c.Dir); err != nil {
		return nil, err
	}
	return s, nil
}

// Close releases the directory.
func (s *Server) Close() error { return s.disk.Close() }

// Serve answers requests until ctx ends, and gives those under way a moment to finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: s, MaxHeaderBytes: 64 << 10, ConnContext: withConn, ConnState: onConnState,
		ReadHeaderTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		ReadTimeout: 15 * time.Minute, WriteTimeout: 15 * time.Minute,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(newChargedListener(listener, s.clientsBytes)) }()
	for ctx.Err() == nil {
		select {
		case err := <-failed:
			return err
		case <-time.After(time.Minute):
			s.dropAbandoned()
		case <-ctx.Done():
		}
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if server.Shutdown(grace) != nil {
		return server.Close()
	}
	return nil
}

// call is one request whose signature is good.
type call struct {
	w      http.ResponseWriter
	r      *http.Request
	conn   *conn
	query  url.Values
	key    string
	policy *store.Policy // of its keys, or nil
	body   io.Reader     // ends in an error unless it is what was signed
	size   int64         // of body, or -1
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == HealthPath {
		return
	}
	if r.URL.Path == "/" && !s.foreign {
		w.Header().Set(store.BundledHeader, "true")
	}
	time.Sleep(s.delay(r))
	c := &call{w: Paced(s.profile, w, r), r: r, conn: connOf(r)}
	if r.URL.RawQuery != "" {
		c.query = r.URL.Query()
	}
	err := s.authenticate(c)
	if err == nil && c.policy == nil && !s.foreign {
		s.tellRoom(c)
	}
	if err == nil {
		err = s.throttle.allow(r)
	}
	if err == nil && s.foreign {
		err = s.routeForeign(c)
	} else if err == nil {
		err = s.route(c)
	}
	if err != nil {
		c.refuse(err)
	}
}

// tellRoom also tells a node of its own cluster's packs, if the request shows which cluster that is.
func (s *Server) tellRoom(c *call) {
	c.w.Header().Set(store.RoomHeader, strconv.FormatInt(s.disk.Room(), 10))
	_, key, _ := strings.Cut(strings.TrimPrefix(c.r.URL.Path, "/"), "/")
	if key = cmp.Or(key, c.query.Get("prefix")); key != "" {
		c.w.Header().Set(store.PacksHeader, strconv.FormatInt(s.disk.PackBytes(key), 10))
	}
}

// parameters are all that this server understands. One such as ?tagging or ?acl turns a request
// into another operation, which must not be mistaken for a put or a delete.
var parameters = map[string]bool{
	"list-type": true, "prefix": true, "delimiter": true, "marker": true, "start-after": true, "max-keys": true,
	"continuation-token": true, "encoding-type": true, "fetch-owner": true, "location": true,
	"delete": true, "uploads": true, "uploadId": true, "partNumber": true, "x-id": true, store.RevokeParameter: true, store.LeftoversParameter: true,
}

func (s *Server) route(c *call) error {
	for name := range c.query {
		if !parameters[name] {
			return errNotImplemented
		}
	}
	bucket, key, _ := strings.Cut(strings.TrimPrefix(c.r.URL.Path, "/"), "/")
	c.key = key
	switch {
	case bucket == "" && c.r.Method == http.MethodGet:
		return listBuckets(c)
	case bucket == "" && c.r.Method == http.MethodPost:
		return s.assumeRole(c)
	case bucket != store.DefaultBucket:
		return errNoSuchBucket
	case key == "":
		return s.routeBucket(c)
	case !validKey(key):
		return errInvalidKey
	case !c.may(c.action(), key):
		return errDenied
	case !s.hasRequired(c) && c.r.Method != http.MethodGet && c.r.Method != http.MethodHead:
		return errWrongDisk
	case c.r.Method != http.MethodHead && c.conn.reserve(transferBytes+int(min(max(c.size, 0), wholeBytes))) != nil:
		return errCrowded
	case c.query.Has("uploads") || c.query.Has("uploadId") || c.query.Has("partNumber"):
		return s.routeUpload(c)
	}
	switch c.r.Method {
	case http.MethodGet, http.MethodHead:
		return s.get(c)
	case http.MethodPut:
		if c.r.Header.Get(copySourceHeader) != "" {
			return s.copy(c)
		}
		return s.put(c, key, c.condition())
	case http.MethodDelete:
		return c.answerEmpty(s.disk.Delete(key))
	}
	return errNotImplemented
}

// hasRequired also says so in the answer, since a read is served either way.
func (s *Server) hasRequired(c *call) bool {
	key, _ := url.QueryUnescape(c.r.Header.Get(store.RequiresHeader))
	if key == "" {
		return true
	}
	if _, ok := s.disk.Stat(key); !ok || !c.may(store.ActionGet, key) {
		c.w.Header().Set(store.CheckedHeader, store.Lacking)
		return false
	}
	if start := c.r.Header.Get(store.StartHeader); start != "" && start != s.start {
		c.w.Header().Set(store.CheckedHeader, store.Restarted+s.start)
		return false
	}
	c.w.Header().Set(store.CheckedHeader, "true")
	return true
}

func (s *Server) routeBucket(c *call) error {
	switch method := c.r.Method; {
	case method == http.MethodHead, method == http.MethodPut:
		return nil // It exists, and creating it again is no error.
	case method == http.MethodPost && c.query.Has("delete"):
		if !s.hasRequired(c) {
			return errWrongDisk
		}
		return s.deleteMany(c)
	case method == http.MethodPost && c.query.Has(store.RevokeParameter):
		return s.revoke(c)
	case method == http.MethodPost && c.query.Has(store.LeftoversParameter):
		return s.dropLeftovers(c)
	case method == http.MethodGet && c.query.Has("location"):
		return c.answer("LocationConstraint", struct{}{})
	case method == http.MethodGet && !c.query.Has("uploads"):
		s.hasRequired(c)
		return s.list(c)
	}
	return errNotImplemented
}

// validKey admits what a listing's XML can carry. That leaves keys with a NUL for uploads' parts.
func validKey(key string) bool {
	return key != "" && len(key) <= disk.MaxKey && utf8.ValidString(key) &&
		!strings.ContainsFunc(key, func(r rune) bool { return r < ' ' })
}

// answer sends v as an XML document.
func (c *call) answer(name string, v any) error {
	return c.sendXML(http.StatusOK, xml.Name{Space: "http://s3.amazonaws.com/doc/2006-03-01/", Local: name}, v)
}

func (c *call) sendXML(status int, name xml.Name, v any) error {
	var body strings.Builder
	body.WriteString(xml.Header)
	if err := xml.NewEncoder(&body).EncodeElement(v, xml.StartElement{Name: name}); err != nil {
		return err
	}
	c.w.Header().Set("Content-Type", "application/xml")
	c.w.Header().Set("Content-Length", strconv.Itoa(body.Len()))
	c.w.WriteHeader(status)
	_, _ = io.WriteString(c.w, body.String()) // If the client has left, there is no one to tell.
	return nil
}

func (c *call) answerEmpty(err error) error {
	if err == nil {
		c.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// readXML decodes the request's body.
func (c *call) readXML(v any) error {
	body, err := io.ReadAll(http.MaxBytesReader(c.w, io.NopCloser(chargedReader{c.body, c.conn, xmlByteCost}), 4<<20))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge || err == nil && unmarshalXML(body, v) != nil {
		return errMalformedXML
	}
	return err
}

func (c *call) refuse(err error) {
	e := asRefusal(err)
	if e == errInternal || e == errDamaged {
		c.log(err)
	}
	maps.DeleteFunc(c.w.Header(), func(name string, _ []string) bool { return name != store.BundledHeader && name != store.CheckedHeader })
	_ = c.sendXML(e.status, xml.Name{Local: "Error"}, e) // Two strings can always be encoded.
}

func (c *call) log(err error) {
	slog.Error("a store request failed", "method", c.r.Method, "path", c.r.URL.Path, "error", err)
}
