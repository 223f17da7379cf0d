package main

import (
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/trust"
)

// secretFlags are the flags of every command that needs the cluster's secret.
type secretFlags struct{ secret, file string }

func (s *secretFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&s.secret, "secret", "",
		"the cluster's secret; set it as TURNTABLE_SECRET, since other users can see a command line")
	flags.StringVar(&s.file, "secret-file", "", "a file that holds the cluster's secret")
}

// value returns the secret, which is empty if neither flag was given.
func (s *secretFlags) value() (string, error) {
	if s.file == "" {
		return s.secret, nil
	}
	b, err := os.ReadFile(s.file)
	return strings.TrimSpace(string(b)), err
}

func (s *secretFlags) trust() (*trust.Trust, error) {
	secret, err := s.value()
	if err != nil {
		return nil, err
	}
	return trust.New(secret)
}
