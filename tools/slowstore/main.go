// Command slowstore gives any S3 server the latency that `turntable store --latency` imitates.
// It is for loads that are too large for the bundled store's one disk.
package main

import (
	"flag"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"time"
)

func main() {
	listen := flag.String("listen", "", "HOST:PORT to listen on")
	server := flag.String("server", "", "HOST:PORT of the S3 server, which speaks plain HTTP")
	median := flag.Duration("latency", 25*time.Millisecond, "requests take at least this long at the median, and five times this at p99")
	cert := flag.String("tls-cert", "", "serve clients over TLS, with this certificate")
	key := flag.String("tls-key", "", "that certificate's key")
	flag.Parse()

	proxy := &httputil.ReverseProxy{
		// The Host header stays as it came, because the request's signature covers it.
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", *server },
		Transport: slow{&http.Transport{MaxIdleConnsPerHost: 1024, IdleConnTimeout: 5 * time.Second, DisableCompression: true}, *median},
	}
	front := &http.Server{Addr: *listen, Handler: proxy, ReadHeaderTimeout: time.Minute, Protocols: new(http.Protocols)}
	front.Protocols.SetHTTP1(true) // as S3 does
	if *cert != "" {
		log.Fatal(front.ListenAndServeTLS(*cert, *key))
	}
	log.Fatal(front.ListenAndServe())
}

// slow holds each answer back until a random time has passed. The server's own time counts toward
// that: one that is spread over several machines takes nearly as long as the store that is imitated.
type slow struct {
	http.RoundTripper
	median time.Duration
}

func (s slow) RoundTrip(r *http.Request) (*http.Response, error) {
	const z99 = 2.3263 // standard deviations from the median to p99
	due := time.Now().Add(time.Duration(float64(s.median) * math.Exp(math.Log(5)/z99*rand.NormFloat64())))
	response, err := s.RoundTripper.RoundTrip(r)
	time.Sleep(time.Until(due))
	return response, err
}
