// Package cli is what the commands that talk to a cluster do: find it, call it through
// package client, and show the answer to a person or a program.
package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/server/auth"
)

// Options is the flags that all these commands share.
type Options struct {
	URLs  []string
	Token string
	// TokenFile takes the place of Token.
	TokenFile string
	CAFile    string
	Dir       string // of a local cluster; used if there are no URLs
	JSON      bool
	Wait      time.Duration // for a cluster that doesn't answer
}

// Session is a cluster to talk to, and where to show the answers.
type Session struct {
	Client   *client.Client
	JSON     bool
	Out, Err io.Writer

	config client.Config
	caFile string
}

func readToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	token := strings.TrimSpace(string(text))
	if err == nil && token == "" {
		err = fmt.Errorf("%s holds no token", path)
	}
	return token, err
}

// Connect finds the cluster. It sends nothing yet.
func Connect(o Options, out, errOut io.Writer) (*Session, error) {
	config := client.Config{URLs: o.URLs, Token: o.Token, RetryFor: o.Wait}
	if o.TokenFile != "" {
		if o.Token != "" {
			return nil, errors.New("give a token or --token-file, but not both")
		}
		config.TokenSource = func(context.Context) (string, error) { return readToken(o.TokenFile) }
		var err error
		if config.Token, err = readToken(o.TokenFile); err != nil {
			return nil, err
		}
	}
	if len(o.URLs) == 0 {
		info, err := up.FindInfo(o.Dir)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("no cluster is running in %s. Start one with `turntable up`, point to another "+
				"with --dir, or set TURNTABLE_URL and TURNTABLE_TOKEN", o.Dir)
		} else if err != nil {
			return nil, err
		}
		if config.URLs = info.NodeURLs(); config.Token == "" {
			config.Token = info.Token
		}
		o.CAFile = cmp.Or(o.CAFile, info.CAFile)
	}
	if config.Token == "" {
		return nil, errors.New("--url needs a token too: set TURNTABLE_TOKEN. For a new cluster, `turntable token first` prints one")
	}
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: o.CAFile == "",
		TLSClientConfig: &tls.Config{ClientSessionCache: client.NewSessionCache(), MinVersion: tls.VersionTLS12},
	}
	if o.CAFile != "" {
		pem, err := os.ReadFile(o.CAFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", o.CAFile)
		}
	}
	config.HTTPClient = &http.Client{Transport: transport}
	c, err := client.New(config)
	return &Session{Client: c, JSON: o.JSON, Out: out, Err: errOut, config: config, caFile: o.CAFile}, err
}

// Advise adds what to do next to an error, in terms of commands.
func Advise(err error) error {
	_, unreachable := errors.AsType[*net.OpError](err)
	_, untrusted := errors.AsType[x509.UnknownAuthorityError](err)
	switch code := client.Code(err); {
	case code == "table_not_found":
		return errors.New("there is no such table. `turntable tables` lists them, and `turntable create` or `turntable load` makes one")
	case code == "table_exists", code == "column_exists":
		return errors.New("that exists already, in another shape. `turntable describe TABLE` shows it")
	case code == "unauthorized":
		refusal, _ := errors.AsType[*client.Error](err)
		if reason, _, _ := strings.Cut(refusal.Detail, "; "); reason != auth.ErrUnauthenticated.Error() && reason != "" {
			return errors.New(reason) // It says what is wrong with a JWT.
		}
		return errors.New("the cluster does not know this token. Check TURNTABLE_TOKEN, or leave it unset for a local cluster")
	case untrusted:
		return fmt.Errorf("%w\nGive --ca-file, such as the ca.pem that `turntable certs` made", err)
	case unreachable:
		return fmt.Errorf("%w\nNo node can be reached. Is `turntable up` still running, or is --url wrong?", err)
	}
	return err
}

// show prints v as one line of JSON, or calls forPeople.
func (s *Session) show(v any, forPeople func() error) error {
	if !s.JSON {
		return forPeople()
	}
	encoder := json.NewEncoder(s.Out)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}

func isTerminal(stream any) bool {
	f, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}
