package checkstore_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/turntable-db/turntable/internal/cli/checkstore"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// call is a request at a proxy before the bundled store, which the proxy passes off as another server.
type call struct {
	*http.Request
	*proxy
	body []byte
}

type answer struct {
	status int
	header http.Header
	body   string
}

type proxy struct {
	upstream string
	memory   sync.Map
}

func says(status int, body string) answer { return answer{status, http.Header{}, body} }

func refuses(status int, code string) answer {
	return says(status, "<Error><Code>"+code+"</Code></Error>")
}

func (c *call) has(parameter string) bool { return c.URL.Query().Has(parameter) }

func (c *call) is(method, part string) bool {
	return c.Method == method && strings.Contains(c.URL.Path+c.URL.Query().Get("prefix"), part)
}

func (c *call) without(names ...string) *call {
	query := c.URL.Query()
	for _, name := range names {
		query.Del(name)
		c.Header.Del(name)
	}
	c.URL.RawQuery = query.Encode()
	return c
}

// pass signs the request anew, since a fault may have changed it.
func (c *call) pass() answer {
	switch {
	case c.Method == http.MethodGet && c.has("uploads"):
		key, _ := c.memory.Load("upload")
		return says(200, fmt.Sprintf("<ListMultipartUploadsResult><Upload><Key>%s</Key></Upload></ListMultipartUploadsResult>", key))
	case c.has("versions"):
		return says(200, "<ListVersionsResult/>")
	case c.has("uploads"):
		c.memory.Store("upload", strings.TrimPrefix(c.URL.Path, "/turntable/"))
	}
	r := must(http.NewRequestWithContext(context.WithoutCancel(c.Context()), c.Method, c.upstream+c.URL.RequestURI(), bytes.NewReader(c.body)))
	r.Header = c.without("Authorization", "Content-Length").Header
	keys := aws.Credentials{AccessKeyID: objectstest.Keys.Access, SecretAccessKey: objectstest.Keys.Secret}
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	must(0, signer.SignHTTP(c.Context(), keys, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", store.DefaultRegion, time.Now()))
	response := must(http.DefaultClient.Do(r))
	defer response.Body.Close()
	maps.DeleteFunc(response.Header, func(name string, _ []string) bool {
		return strings.HasPrefix(name, "Turntable-") || name == "Content-Length"
	})
	return answer{response.StatusCode, response.Header, string(must(io.ReadAll(response.Body)))}
}

// cached gives the first answer to this request again.
func (c *call) cached() answer {
	first, _ := c.memory.LoadOrStore(c.Method+c.URL.RequestURI(), c.pass())
	return first.(answer)
}

func (a answer) with(name, value string) answer {
	a.header.Set(name, value)
	return a
}

func (a answer) replacing(pattern, with string) answer {
	a.body = regexp.MustCompile(pattern).ReplaceAllString(a.body, with)
	return a
}

type fault struct {
	name, check string
	warns       string // a part of the warning, if it is no failure
	hits        func(*call) bool
	answer      func(*call) answer
}

func on(method, part string) func(*call) bool {
	return func(c *call) bool { return c.is(method, part) }
}
func asking(parameter string) func(*call) bool { return func(c *call) bool { return c.has(parameter) } }
func always(*call) bool                        { return true }
func fixed(a answer) func(*call) answer        { return func(*call) answer { return a } }

func ignoring(names ...string) func(*call) answer {
	return func(c *call) answer { return c.without(names...).pass() }
}

// trusting ignores the signed hash too.
func trusting(names ...string) func(*call) answer {
	return func(c *call) answer {
		c.Header.Set("X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(c.body)))
		return c.without(names...).pass()
	}
}

func rewriting(pattern, with string) func(*call) answer {
	return func(c *call) answer { return c.pass().replacing(pattern, with) }
}

func adding(name, value string) func(*call) answer {
	return func(c *call) answer { return c.pass().with(name, value) }
}

func sending(header, part string) func(*call) bool {
	return func(c *call) bool { return c.Header.Get(header) != "" && strings.Contains(c.Header.Get(header), part) }
}

func rules(rule string) func(*call) answer {
	return fixed(says(200, "<LifecycleConfiguration><Rule><ID>old</ID><Status>Enabled</Status>"+rule+"</Rule></LifecycleConfiguration>"))
}

const expiry = "<Expiration><Days>30</Days></Expiration>"

var faults = []fault{
	{name: "none", hits: func(*call) bool { return false }},
	{"a rule for another prefix", "", "", asking("lifecycle"), rules("<Filter><Prefix>logs/</Prefix></Filter>" + expiry)},
	{"no right to write", "write", "", on("PUT", ""), fixed(refuses(403, "AccessDenied"))},
	{"no CRC, as on R2", "", "", sending(store.ChecksumHeader, ""), fixed(refuses(501, "NotImplemented"))},
	{"a cache of missing objects", "read after write", "", on("GET", "/read/"), (*call).cached},
	{"403 for a missing object", "missing objects", "", on("GET", "/missing"), fixed(refuses(403, "AccessDenied"))},
	{"a cache of objects", "overwrites", "", on("GET", "/overwritten"), (*call).cached},
	{"no ranges", "ranges", "", always, ignoring("Range")},
	{"no check of the body", "checksums", "", on("PUT", ""), trusting(store.ChecksumHeader, "Content-Md5")},
	{"only MD5, as on SeaweedFS", "", "", on("PUT", ""), trusting(store.ChecksumHeader)},
	{"no check of the CRC, as on Ceph", "", "", always, ignoring(store.ChecksumHeader)},
	{"only the signed hash", "checksums", "wrong checksum", always, ignoring(store.ChecksumHeader, "Content-Md5")},
	{"no If-Match, as on Google", "conditional writes", "", always, ignoring("If-Match")},
	{"no If-None-Match", "conditional writes", "", always, ignoring("If-None-Match")},
	{"412 for any ETag", "conditional writes", "", sending("If-Match", ""), fixed(refuses(412, "PreconditionFailed"))},
	{"bare ETags, as on Ceph", "conditional writes", "in quotes", sending("If-Match", `"`), fixed(refuses(412, "PreconditionFailed"))},
	{"a cache of listings", "list after write", "", on("GET", "/listed/"), (*call).cached},
	{"wrong sizes", "list after write", "", asking("list-type"), rewriting(`<Size>\d+`, "<Size>0")},
	{"a plus for a space", "odd keys", "", on("GET", "/odd/"), rewriting(`%2B`, "+")},
	{"throttling", "many writes", "slow down", on("PUT", "/many/0500"), func(c *call) answer {
		if _, again := c.memory.LoadOrStore("throttled", true); !again {
			return refuses(503, "SlowDown")
		}
		return c.pass()
	}},
	{"no order", "listing order and pages", "", asking("list-type"), rewriting(`(<Contents>.*?</Contents>)(<Contents>.*?</Contents>)`, "$2$1")},
	{"only one page", "listing order and pages", "", func(c *call) bool { return c.has("list-type") && !c.has("start-after") }, rewriting(`<IsTruncated>true`, "<IsTruncated>false")},
	{"no start-after", "listing with start-after", "", always, ignoring("start-after")},
	{"no bulk deletes", "bulk deletes", "", asking("delete"), fixed(refuses(501, "NotImplemented"))},
	{"bulk deletes that do nothing", "bulk deletes", "", asking("delete"), fixed(says(200, "<DeleteResult/>"))},
	{"a cache of deleted objects", "bulk deletes", "", on("GET", "/many/0"), (*call).cached},
	{"no parts", "multipart uploads", "", asking("partNumber"), fixed(refuses(501, "NotImplemented"))},
	{"unlisted uploads, as on MinIO", "unfinished uploads", "does not list", asking("uploads"), rewriting(`<Upload>.*</Upload>`, "")},
	{"old times", "clock", "", asking("list-type"), rewriting(`<LastModified>\d{4}`, "<LastModified>2001")},
	{"a wrong clock", "clock", "", always, adding("Date", time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat))},
	{"versioning", "versioning", "old versions", asking("versioning"), fixed(says(200, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))},
	{"versioning that only answers show", "versioning", "old versions", on("PUT", ""), adding("X-Amz-Version-Id", "3")},
	{"a lock", "object lock", "locked", asking("object-lock"), fixed(says(200,
		"<ObjectLockConfiguration><Rule><DefaultRetention><Mode>COMPLIANCE</Mode></DefaultRetention></Rule></ObjectLockConfiguration>"))},
	{"expiry", "lifecycle rules", "LOST", asking("lifecycle"), rules("<Filter><Prefix>freight/tables/</Prefix></Filter>" + expiry)},
	{"an archive", "lifecycle rules", "GLACIER", asking("lifecycle"), rules("<Transition><StorageClass>GLACIER</StorageClass></Transition>")},
	{"Google", "soft delete", "seven days", always, adding("X-Guploader-Uploadid", "1")},
	{"Tigris", "consistency across regions", "within a region", always, adding("Server", "Tigris OS")},
}

func TestEachFaultIsNamedAndNothingIsLeft(t *testing.T) {
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			p := &proxy{upstream: objectstest.Start(t)}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				c, reply := &call{r, p, body}, (*call).pass
				if f.hits(c) {
					reply = f.answer
				}
				a := reply(c)
				maps.Copy(w.Header(), a.header)
				w.WriteHeader(a.status)
				io.WriteString(w, a.body)
			}))
			defer server.Close()
			direct := objectstest.Client(t, p.upstream, objectstest.Keys)
			must(0, direct.Put(t.Context(), "freight/tables/1", nil))

			config := store.Config{URL: server.URL + "/turntable/freight", AccessKey: "any", SecretKey: "any", LastWait: time.Minute}
			report := must(checkstore.Run(t.Context(), config, func(checkstore.Check) {}))
			noted := slices.DeleteFunc(slices.Clone(report.Checks), func(c checkstore.Check) bool { return c.OK && !c.Warning })
			if f.check == "" && len(noted) > 0 {
				t.Errorf("a sound store has got %v", noted)
			} else if f.check != "" && (len(noted) != 1 || noted[0].Name != f.check || !strings.Contains(noted[0].Detail, f.warns)) {
				t.Errorf("only %q should be noted, and not %v", f.check, noted)
			}
			if fails := f.check != "" && f.warns == ""; report.OK == fails || (report.Err() != nil) != fails {
				t.Errorf("ok is %v, and the error %v", report.OK, report.Err())
			}
			var left []string
			for o, err := range direct.List(t.Context(), "", "") {
				left = append(left, must(o, err).Key)
			}
			if !slices.Equal(left, []string{"freight/tables/1"}) {
				t.Errorf("the store is left with %d objects", len(left))
			}
		})
	}
}

func TestAnInterruptedCheckRemovesItsObjects(t *testing.T) {
	url := objectstest.Start(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := store.Config{URL: url, AccessKey: objectstest.Keys.Access, SecretKey: objectstest.Keys.Secret, LastWait: time.Minute}
	var isTime atomic.Bool
	config.BeforeSending = func() error { // in the middle of the next check
		if isTime.CompareAndSwap(true, false) {
			cancel()
			return ctx.Err()
		}
		return nil
	}
	_, err := checkstore.Run(ctx, config, func(c checkstore.Check) {
		if isTime.Store(c.Name == "ranges"); !c.OK {
			t.Errorf("the interruption is blamed on the store: %v", c)
		}
	})
	if err == nil {
		t.Error("half a check has passed for a whole one")
	}
	for o := range objectstest.Client(t, url, objectstest.Keys).List(t.Context(), "", "") {
		t.Error(o.Key, "is left")
	}
}
