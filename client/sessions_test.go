package client

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestASessionFromOneNodeIsResumedAtAnother(t *testing.T) {
	resumed := make(chan bool, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { resumed <- r.TLS.DidResume }))
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport)
	transport.DisableKeepAlives, transport.TLSClientConfig.ClientSessionCache = true, NewSessionCache()
	var got []bool
	for _, name := range []string{"127.0.0.1", "example.com"} { // Its certificate has both names.
		named := transport.Clone()
		named.TLSClientConfig.ServerName = name
		answer, err := (&http.Client{Transport: named}).Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		got = append(got, <-resumed)
	}
	if !slices.Equal(got, []bool{false, true}) {
		t.Errorf("resumed: %v", got)
	}
}
