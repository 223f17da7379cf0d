package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
)

func TestAClientWithTooManyRequestsUnderWayIsRefusedAlone(t *testing.T) {
	_, c := newFake()
	var entered, ended sync.WaitGroup
	release := make(chan struct{})
	c.Iceberg = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		entered.Done()
		<-release
	})
	h := New(c)
	get := func(token, path string) int {
		r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		h.ServeHTTP(w, r)
		return w.Code
	}
	entered.Add(maxUnderWay)
	for range maxUnderWay {
		ended.Go(func() { get(testToken, "/iceberg/v1/namespaces/default/tables/scans") })
	}
	entered.Wait()
	if status := get(testToken, "/v1/tables/scans"); status != http.StatusTooManyRequests {
		t.Errorf("one request too many got %d", status)
	}
	if status := get("reader", "/v1/tables/scans"); status != http.StatusOK {
		t.Errorf("another client got %d", status)
	}
	close(release)
	ended.Wait()
	if status := get(testToken, "/v1/tables/scans"); status != http.StatusOK {
		t.Errorf("after the others had ended, a request got %d", status)
	}
}
