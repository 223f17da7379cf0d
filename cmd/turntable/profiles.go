package main

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/spf13/pflag"
)

// profileFlags open a server's Go profiles.
type profileFlags struct{ address string }

func (p *profileFlags) register(flags *pflag.FlagSet) {
	// Shows where a server's CPU and memory go, which is no gain to measure. Off because anyone who reaches the port may ask. Turn it on
	// while you look into a problem. The journal has only a verdict on that risk (K72 in journal/r4-35-verdicts.md).
	flags.StringVar(&p.address, "debug-listen", "", "an address to serve Go profiles on, without authentication")
}

// serve refuses an address that other machines could reach, unless plaintext is allowed.
func (p *profileFlags) serve(plaintext bool) error {
	if p.address == "" {
		return nil
	}
	if err := requireLoopback("--debug-listen", p.address, "use a loopback address, or on a node --allow-plaintext"); err != nil && !plaintext {
		return err
	}
	listener, err := net.Listen("tcp", p.address)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	slog.Info("serving profiles", "address", listener.Addr().String())
	go func() { _ = (&http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}).Serve(listener) }()
	return nil
}
