package main

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

// secretFlags are the flags of every command that needs the cluster's secret.
type secretFlags struct {
	secret, file string
	member       trust.Files
}

func (s *secretFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&s.secret, "secret", "",
		"the cluster's secret; set it as TURNTABLE_SECRET, since other users can see a command line")
	flags.StringVar(&s.file, "secret-file", "", "a file that holds the cluster's secret")
}

// registerMember adds the flags of a command that talks to peers or to the bundled catalog.
func (s *secretFlags) registerMember(flags *pflag.FlagSet) {
	s.register(flags)
	// With these three, members are admitted by your own authority. That gain was not measured. Off because such files must be handed out
	// and renewed. Give them if you must issue certificates yourself (journal/1-one-secret.md).
	flags.StringVar(&s.member.Certificate, "member-cert", "", "a certificate to show to nodes and catalog members, instead of one derived from the secret")
	flags.StringVar(&s.member.Key, "member-key", "", "that certificate's key")
	flags.StringVar(&s.member.Authority, "member-ca", "", "the authority that signs members' certificates")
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
	t, err := trust.New(secret)
	if err != nil || s.member == (trust.Files{}) {
		return t, err
	}
	if s.member.Authority == "" || s.member.Certificate == "" || s.member.Key == "" {
		return nil, errors.New("--member-ca, --member-cert and --member-key go together")
	}
	return t, t.UseFiles(s.member)
}
