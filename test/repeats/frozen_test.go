package repeats

import (
	"bufio"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// None of them has a header that says when it began, and the node wakes with the epoch that it knew before.
func TestBareChangesThatLayInAFrozenNodeAreRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2, Env: []string{"TURNTABLE_EPOCH_LENGTH=100ms", "TURNTABLE_ERASE_WITHIN=15s"}})
	awake, frozen := c.Info().NodeURLs()[0], c.Info().NodeURLs()[1]
	request := func(method, url, body string) *http.Request {
		r := must(http.NewRequest(method, url, strings.NewReader(body)))
		r.Header.Set("Authorization", "Bearer "+c.Info().Token)
		r.Header.Set("Content-Type", "application/json")
		return r
	}
	epoch := func() int {
		response := must(http.DefaultClient.Do(request(http.MethodOptions, awake+"/v1/tables/t/rows", "")))
		defer response.Body.Close()
		return must(strconv.Atoi(response.Header.Get("Turntable-Epoch")))
	}
	admin := must(client.New(client.Config{URLs: []string{awake}, Token: c.Info().Token}))
	must(admin.CreateTable(t.Context(), "t", columns))
	must(admin.CreateToken(t.Context(), client.Token{Name: "kept", Right: "read"}))
	generation := must(admin.Table(t.Context(), "t")).Generation

	c.Pause("node-2")
	sent := map[*http.Request]net.Conn{}
	for _, r := range []*http.Request{
		request(http.MethodDelete, frozen+"/v1/tokens/kept", ""),
		request(http.MethodPost, frozen+"/v1/tokens", `{"name":"late","right":"admin"}`),
		request(http.MethodPost, frozen+"/iceberg/rw/v1/namespaces", `{"namespace":["late"]}`),
		request(http.MethodDelete, frozen+"/iceberg/rw/v1/namespaces/default/tables/t", ""),
		request(http.MethodDelete, frozen+"/v1/tables/t", ""),
		request(http.MethodDelete, frozen+"/v1/tables/t/rows?where=id.eq.1", ""),
		request(http.MethodPut, frozen+"/v1/tables/late", `{"columns":[{"name":"id","type":"long"}]}`),
		request(http.MethodPost, frozen+"/v1/cluster/finish-upgrade", ""),
	} {
		r.Header.Set("Turntable-Generation", generation)
		sent[r] = must(net.Dial("tcp", r.Host))
		defer sent[r].Close()
		must(0, r.Write(sent[r]))
	}
	// The node that is awake may have been a few epochs behind the other.
	for first, began := epoch(), time.Now(); epoch() < first+table.RequestEpochs+20; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("the epoch does not advance")
		}
	}
	c.Resume("node-2")
	for r, conn := range sent {
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		response, err := http.ReadResponse(bufio.NewReader(conn), r)
		if err != nil {
			continue // The node may close a connection that has been silent for so long.
		}
		if response.Body.Close(); response.StatusCode < http.StatusTooManyRequests {
			t.Errorf("%s %s got %s", r.Method, r.URL.Path, response.Status)
		}
	}
}
