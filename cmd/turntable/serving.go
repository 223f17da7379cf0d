package main

import (
	"crypto/tls"
	"fmt"
	"net"

	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

// servingFlags give a server TLS towards clients that are no members.
type servingFlags struct{ files trust.Files }

func (s *servingFlags) register(flags *pflag.FlagSet) {
	// TLS keeps tokens and rows from being overheard. That gain was not measured; journal/r2-5-connections.md has what it costs. Off
	// because it needs a certificate that clients trust. Turn it on whenever clients are on other machines.
	flags.StringVar(&s.files.Certificate, "tls-cert", "", "serve clients over TLS, with this certificate")
	flags.StringVar(&s.files.Key, "tls-key", "", "that certificate's key")
}

// config returns nil for plain HTTP.
func (s *servingFlags) config() (*tls.Config, error) {
	if s.files == (trust.Files{}) {
		return nil, nil
	}
	return s.files.Serving()
}

// requireLoopback refuses an address that other machines could reach.
func requireLoopback(flag, address, otherwise string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	if !resolved.IP.IsLoopback() {
		return fmt.Errorf("%s %s is open to other machines without TLS: %s", flag, address, otherwise)
	}
	return nil
}
