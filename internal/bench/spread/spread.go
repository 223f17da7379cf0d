// Package spread makes one test store of many bundled ones, for a load that no one machine's disk or network can hold.
//
// A Front runs beside each node, on loopback. It deals the keys out among the shards, merges their listings, and adds a
// real store's latency. Fronts share nothing but the list of shards. It is no store for data that matters: a front
// checks no signature, and a shard that has been given up is never mended.
package spread

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/store"
)

const (
	// maxBody is over the largest pack, and the parts in which nodes upload anything larger.
	maxBody = 256 << 20
	// changeTimeout bounds a change, which goes on when its client has left so that the copies stay alike.
	changeTimeout = 2 * time.Minute
	// A bundled store keeps a reserve that is larger than its packs, and has the nodes refuse writes as it nears that. A bucket has no such
	// end. So a front says that there is always room, and lets every upload use the reserve. A shard that is really full still refuses.
	endlessRoom = "1000000000000000"
	// DefaultSilence is for Config.Silence.
	DefaultSilence = 10 * time.Second
)

// Config describes a spread store. All its fronts need the same Shards, in the same order, and the same Copies.
type Config struct {
	Shards []string // HOST:PORT of bundled stores with no latency of their own
	Keys   objects.Keys
	// Copies is how many shards keep each object: 1, or 2 to outlive the loss of one.
	Copies int
	// Silence is how long a shard may fail to answer before a front that has two copies gives it up.
	Silence time.Duration
	// Profile is one of the bundled store's, or empty. The shards' own time counts toward its latency.
	Profile string
	// ReadLimit is how many reads a second each partition takes, through all fronts that call ShareReads. Zero is no limit.
	ReadLimit float64
	// Foreign has the nodes check the store after each change, as they do with MinIO or Ceph. Otherwise they don't, as with Amazon S3.
	Foreign bool
	// OnLoss hears of the shard that is given up.
	OnLoss func(shard string)
}

// Front serves the whole store.
type Front struct {
	Config
	shards    []*shard
	transport *http.Transport
	signer    *v4.Signer
	throttle  *throttle
	began     atomic.Pointer[time.Time]
	lostOne   atomic.Bool
}

// NewFront returns a front that watches its shards until ctx ends.
func NewFront(ctx context.Context, c Config) (*Front, error) {
	if c.Copies < 1 || c.Copies > min(len(c.Shards), 2) {
		return nil, fmt.Errorf("a store of %d shards cannot keep %d copies: it keeps 1 or 2, on different shards", len(c.Shards), c.Copies)
	}
	f := &Front{
		Config: c, throttle: newThrottle(c.ReadLimit), signer: v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: time.Minute, DisableCompression: true, WriteBufferSize: 64 << 10},
	}
	f.CountFrom(time.Now())
	for _, address := range c.Shards {
		s := &shard{address: address}
		s.kept, s.giveUp = context.WithCancel(ctx)
		if f.shards = append(f.shards, s); c.Copies > 1 {
			go f.watch(s)
		}
	}
	context.AfterFunc(ctx, f.transport.CloseIdleConnections)
	return f, objects.CheckLatency(0, c.Profile)
}

// CountFrom sets the time from which the profile's slow moments count. Fronts that are given the same have those together.
func (f *Front) CountFrom(start time.Time) { f.began.Store(&start) }

// holders returns the shards that keep a key, but for one that has been given up.
func (f *Front) holders(key string) []*shard {
	hash := fnv.New64a()
	_, _ = io.WriteString(hash, key) // It never fails.
	random := rand.New(rand.NewPCG(hash.Sum64(), 0))
	first := random.IntN(len(f.shards))
	holders := []*shard{f.shards[first]}
	if f.Copies > 1 {
		holders = append(holders, f.shards[(first+1+random.IntN(len(f.shards)-1))%len(f.shards)])
	}
	return kept(holders)
}

// request is a client's, with its body.
type request struct {
	*http.Request
	body []byte
}

// ServeHTTP implements http.Handler.
func (f *Front) ServeHTTP(w http.ResponseWriter, client *http.Request) {
	due := time.Now().Add(objects.Delay(f.Profile, *f.began.Load(), client))
	if !strings.Contains(client.Header.Get("Authorization"), "Credential="+f.Keys.Access+"/") {
		refuse(w, http.StatusForbidden, "InvalidAccessKeyId", errors.New("this store has only the nodes' keys"))
		return
	} else if client.ContentLength < 0 || client.ContentLength > maxBody {
		refuse(w, http.StatusBadRequest, "EntityTooLarge", fmt.Errorf("a request must say its length, which may be up to %d bytes", maxBody))
		return
	}
	r := request{client, make([]byte, client.ContentLength)}
	if _, err := io.ReadFull(client.Body, r.body); err != nil {
		refuse(w, http.StatusBadRequest, "IncompleteBody", err)
		return
	}
	if reads := r.Method == http.MethodGet || r.Method == http.MethodHead; reads && !f.throttle.allow(objects.Partition(client)) {
		time.Sleep(time.Until(due))
		refuse(w, http.StatusServiceUnavailable, "SlowDown", errors.New("please reduce your request rate"))
		return
	}
	answer, err := f.route(r)
	if err != nil {
		refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable", err)
		return
	}
	defer answer.Body.Close()
	time.Sleep(time.Until(due))
	maps.Copy(w.Header(), answer.Header)
	w.Header().Set(store.RoomHeader, endlessRoom)
	if w.Header().Del(store.PacksHeader); !f.Foreign {
		w.Header().Set(store.CheckedHeader, "true")
	}
	w.WriteHeader(answer.StatusCode)
	if _, err := io.Copy(objects.Paced(f.Profile, w, client), answer.Body); err != nil {
		panic(http.ErrAbortHandler) // which breaks the connection, so that the client does not take a part for the whole
	}
}

func (f *Front) route(r request) (*http.Response, error) {
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch query := r.URL.Query(); {
	case key == "" && r.Method == http.MethodGet && query.Has("list-type"):
		return f.list(r)
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return f.read(r, f.holders(key))
	case key == "": // such as a delete of many keys, of which each shard has some
		return firstOrWorst(f.askAll(kept(f.shards), func(*shard) request { return r }))
	case query.Has("uploads"):
		return f.beginUpload(r, f.holders(key))
	default:
		return firstOrWorst(f.askAll(f.holders(key), r.withUploadOf))
	}
}

// read asks either holder, and the other if that has no good answer. Another front may have given the first one up.
func (f *Front) read(r request, holders []*shard) (answer *http.Response, err error) {
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	var failure error
	for i, s := range holders {
		answer, err = f.ask(r.Context(), s, r)
		switch {
		case err != nil && s.kept.Err() == nil:
			failure = err
		case err != nil:
		case answer.StatusCode == http.StatusNotFound && failure != nil: // The other may have it.
			answer.Body.Close()
		case i == len(holders)-1 || answer.StatusCode != http.StatusNotFound && answer.StatusCode < http.StatusInternalServerError:
			return answer, nil
		default:
			answer.Body.Close()
		}
	}
	return nil, cmp.Or(failure, errLost)
}

var errLost = errors.New("a shard has been given up, so ask again")

// whole is a shard's answer, which has been read to its end.
type whole struct {
	*http.Response
	shard *shard
	body  []byte
}

// with returns the answer with another body.
func (a whole) with(body []byte) *http.Response {
	a.Header.Set("Content-Length", fmt.Sprint(len(body)))
	a.Body = io.NopCloser(bytes.NewReader(body))
	return a.Response
}

// askAll asks shards side by side. It leaves out one that is given up meanwhile. The highest status comes first.
func (f *Front) askAll(shards []*shard, requestFor func(*shard) request) ([]whole, error) {
	ctx, cancel := context.WithTimeout(context.Background(), changeTimeout)
	defer cancel()
	answers, failures := make([]whole, len(shards)), make([]error, len(shards))
	var asking sync.WaitGroup
	for i, s := range shards {
		asking.Go(func() {
			response, err := f.ask(ctx, s, requestFor(s))
			var body []byte
			if err == nil {
				body, err = io.ReadAll(response.Body)
				response.Body.Close()
			}
			if err == nil {
				answers[i] = whole{response, s, body}
			} else if s.kept.Err() == nil {
				failures[i] = err
			}
		})
	}
	asking.Wait()
	if answers = slices.DeleteFunc(answers, func(a whole) bool { return a.shard == nil }); len(answers) == 0 {
		return nil, cmp.Or(cmp.Or(failures...), errLost)
	}
	slices.SortStableFunc(answers, func(a, b whole) int { return b.StatusCode - a.StatusCode })
	return answers, cmp.Or(failures...)
}

func firstOrWorst(answers []whole, err error) (*http.Response, error) {
	if err != nil {
		return nil, err
	}
	return answers[0].with(answers[0].body), nil
}

// ask signs a request anew, without the headers by which a bundled store would look for an object that another shard has.
func (f *Front) ask(ctx context.Context, s *shard, r request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.kept, cancel)
	end := func() { stop(); cancel() }
	out, err := http.NewRequestWithContext(ctx, r.Method, "http://"+s.address+r.URL.RequestURI(), bytes.NewReader(r.body))
	if err == nil {
		out.Header = r.Header.Clone()
		for _, name := range []string{"Authorization", "Content-Length", store.RequiresHeader, store.StartHeader} {
			out.Header.Del(name)
		}
		out.Header.Set(store.PurposeHeader, string(store.Freeing))
		keys := aws.Credentials{AccessKeyID: f.Keys.Access, SecretAccessKey: f.Keys.Secret}
		err = f.signer.SignHTTP(ctx, keys, out, r.Header.Get("X-Amz-Content-Sha256"), "s3", store.DefaultRegion, time.Now())
	}
	var answer *http.Response
	if err == nil {
		answer, err = f.transport.RoundTrip(out)
	}
	if err != nil {
		end()
		return nil, fmt.Errorf("the shard at %s: %w", s.address, err)
	}
	answer.Body = endingBody{answer.Body, end}
	return answer, nil
}

// endingBody ends its request's context when it is closed.
type endingBody struct {
	io.ReadCloser
	end func()
}

func (b endingBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

func refuse(w http.ResponseWriter, status int, code string, why error) {
	w.WriteHeader(status)
	_, _ = w.Write(document("Error", struct{ Code, Message string }{code, why.Error()})) // If the client has left, there is no one to tell.
}
