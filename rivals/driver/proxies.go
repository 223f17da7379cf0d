package main

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/delay"
)

// countPuts passes requests on to an S3 server, and answers GET /count with the number of PUTs, POSTs and listings.
func countPuts(listen string, server []string) error {
	var puts atomic.Int64
	proxy := &httputil.ReverseProxy{
		// The Host header stays as it came, because the request's signature covers it.
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", server[0] },
		Transport: &http.Transport{MaxIdleConnsPerHost: 1024, DisableCompression: true},
	}
	return http.ListenAndServe(listen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/count" {
			_, _ = fmt.Fprint(w, puts.Load())
			return
		}
		if r.Method == http.MethodPut || r.Method == http.MethodPost || r.URL.Query().Has("list-type") {
			puts.Add(1)
		}
		proxy.ServeHTTP(w, r)
	}))
}

// addDelay adds half of a round trip each way, with the timer that Turntable's --catalog-latency uses.
func addDelay(listen string, args []string) error {
	roundTrip, err := time.ParseDuration(args[len(args)-1])
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	for {
		client, err := listener.Accept()
		if err != nil {
			return err
		}
		server, err := net.Dial("tcp", args[0])
		if err != nil {
			_ = client.Close()
			continue
		}
		go pass(client, server, roundTrip/2)
		go pass(server, client, roundTrip/2)
	}
}

// pass copies one way. It reads on while earlier bytes wait, so the delay costs no bandwidth.
func pass(from, to net.Conn, wait time.Duration) {
	type chunk struct {
		due   time.Time
		bytes []byte
	}
	waiting := make(chan chunk, 1024)
	defer close(waiting)
	go func() {
		for c := range waiting {
			delay.Sleep(time.Until(c.due))
			_, _ = to.Write(c.bytes) // The other direction's read fails too, and closes from.
		}
		_ = to.Close()
	}()
	buffer := make([]byte, 256<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		waiting <- chunk{time.Now().Add(wait), bytes.Clone(buffer[:n])}
	}
}
