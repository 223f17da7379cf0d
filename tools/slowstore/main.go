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
	median := flag.Duration("latency", 25*time.Millisecond, "add this to each request at the median, and five times this at p99")
	cert := flag.String("tls-cert", "", "serve clients over TLS, with this certificate")
	key := flag.String("tls-key", "", "that certificate's key")
	flag.Parse()

	proxy := &httputil.ReverseProxy{
		// The Host header stays as it came, because the request's signature covers it.
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", *server },
		Transport: &http.Transport{MaxIdleConnsPerHost: 1024, IdleConnTimeout: 5 * time.Second, DisableCompression: true},
	}
	front := &http.Server{Addr: *listen, ReadHeaderTimeout: time.Minute, Protocols: new(http.Protocols)}
	front.Protocols.SetHTTP1(true) // as S3 does
	front.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const z99 = 2.3263 // standard deviations from the median to p99
		time.Sleep(time.Duration(float64(*median) * math.Exp(math.Log(5)/z99*rand.NormFloat64())))
		proxy.ServeHTTP(w, r)
	})
	if *cert != "" {
		log.Fatal(front.ListenAndServeTLS(*cert, *key))
	}
	log.Fatal(front.ListenAndServe())
}
