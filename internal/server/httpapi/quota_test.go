package httpapi

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/iceberg"
	"github.com/turntable-db/turntable/internal/server/quota"
)

type withQuota struct {
	auth.Authorizer
	rate int64
}

func (q withQuota) Identify(string) (auth.Identity, error) {
	return auth.Identity{Name: "depot", BytesPerSecond: q.rate}, nil
}

func serveMetered(t *testing.T, rate, room int64) *fake {
	f, config := newFake()
	config.Quotas = quota.New(quota.Config{Auth: withQuota{rate: rate}, Nodes: func() int { return 1 }, Room: func() int64 { return room }})
	f.handler = newHandler(config)
	f.url = listen(t, newServer(f.handler.mux()))
	return f
}

// A DELETE, or a request without a body, stores nothing that the client has sent.
func TestEveryRouteThatStoresABodyAsksTheQuotaAndTheRoom(t *testing.T) {
	t.Parallel()
	overQuota, heavy := serveMetered(t, 1, 1<<40), serveMetered(t, 0, 1<<20)
	overQuota.handler.Quotas.TakeAside(testToken, 1<<20)
	if err := heavy.handler.Quotas.TakeRoom(testToken, 1<<20); err != nil {
		t.Fatal(err)
	}
	bodiless := []string{"/v1/tables/{table}/undrop", "/v1/cluster/finish-upgrade"}
	for f, refusal := range map[*fake]string{overQuota: "quota_exceeded", heavy: "nearly full"} {
		for _, rt := range append(f.handler.routes(), f.handler.mounts()...) {
			body, status := "{}", http.StatusTooManyRequests
			if rt.method == anyMethod && !strings.HasSuffix(rt.path, iceberg.TablePath+"/") {
				rt.method = http.MethodPost
			}
			if !slices.Contains([]string{http.MethodPost, http.MethodPut, http.MethodPatch}, rt.method) || slices.Contains(bodiless, rt.path) {
				continue
			} else if rt.path == writesPath {
				body, status = headingExample+"\n"+oneRow, http.StatusOK
			}
			f.send(t, rt.method+" "+regexp.MustCompile(`{\w+}`).ReplaceAllString(rt.path, "scans"), body).expect(t, status, refusal)
		}
		f.send(t, "POST /iceberg/v1/namespaces/default/tables/scans/metrics", "{}").expect(t, http.StatusOK)
	}
}

func TestABundlePaysForAllThatWasSent(t *testing.T) {
	t.Parallel()
	f, write := serveMetered(t, 20, 1<<40), headingExample+"\n"+oneRow
	f.send(t, "POST "+writesPath, write+`{"_turntable_write": {"table": "?"}}`+"\n"+strings.Repeat(oneRow, 400)).expect(t, http.StatusOK, `"version"`)
	f.send(t, "POST "+writesPath, write).expect(t, http.StatusOK, "quota_exceeded")
}

func TestOnlyRowsWaitForALargeWrite(t *testing.T) {
	t.Parallel()
	f := serveMetered(t, 1000, 1<<40)
	f.handler.Quotas.Overdraw(testToken, 1<<20)
	f.send(t, "PUT /v1/tables/other", `{"columns": [{"name": "id", "type": "long"}]}`).expect(t, http.StatusCreated)
	f.send(t, "POST "+writesPath, headingExample+"\n"+oneRow).expect(t, http.StatusOK, "quota_exceeded")
}
