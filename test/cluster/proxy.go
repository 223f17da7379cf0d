package cluster

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
)

// StoreProxy returns the address of a server that answers in place of the store, which is next.
// A node uses it once it has been restarted with that as its --store.
func (c *Cluster) StoreProxy(serve func(w http.ResponseWriter, r *http.Request, next http.Handler)) string {
	return c.Proxy(c.Info().Store.Endpoint, serve)
}

// Proxy is StoreProxy for the store at any address.
func (c *Cluster) Proxy(address string, serve func(w http.ResponseWriter, r *http.Request, next http.Handler)) string {
	target, _ := url.Parse(address)
	next := httputil.NewSingleHostReverseProxy(target)
	next.ErrorLog = log.New(io.Discard, "", 0)
	next.Transport = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, next) }))
	c.t.Cleanup(server.Close)
	c.t.Cleanup(server.CloseClientConnections) // Close would wait for the requests that nodes let linger.
	return server.URL
}
