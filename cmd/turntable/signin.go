package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/iceberg/outside"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// oidcFlags say whose JWTs a node takes.
type oidcFlags struct{ url, audience, rules string }

func (f *oidcFlags) register(flags *pflag.FlagSet) {
	// Spares a fleet its stored tokens, at about their cost for each write. Off because only you know the issuer. Set it on every node
	// if your devices or people already sign in to one (journal/r7-signing-in.md).
	flags.StringVar(&f.url, "oidc-issuer", "", "the URL of an OpenID Connect issuer whose JWTs go wherever a token does, the same on all nodes (default: none)")
	flags.StringVar(&f.audience, "oidc-audience", "", "what its JWTs must have in aud")
	flags.StringVar(&f.rules, "oidc-rules", "", "a JSON file of the rules that give its JWTs their rights, read at the start")
}

// issuer returns nil if there is none. The node's memory must be known.
func (f *oidcFlags) issuer() (*auth.Issuer, error) {
	if *f == (oidcFlags{}) {
		return nil, nil
	} else if f.url == "" || f.audience == "" || f.rules == "" {
		return nil, errors.New("--oidc-issuer, --oidc-audience and --oidc-rules go together")
	}
	rules, err := os.ReadFile(f.rules)
	if err != nil {
		return nil, fmt.Errorf("--oidc-rules: %w", err)
	}
	return auth.NewIssuer(auth.IssuerConfig{URL: f.url, Audience: f.audience, Rules: rules, CacheBytes: tuning.Memory() / 8, Log: slog.Default()})
}

// publishFlags say in which outside catalog a node registers the published tables, and how it signs in there.
type publishFlags struct{ url, token, credential, scope, tokenURL string }

func (f *publishFlags) register(flags *pflag.FlagSet) {
	// Lets engines find published tables without a node, which is no gain to measure. Off because only you know the address. Set it if your
	// engines already use another REST catalog (journal/r5-publishing.md).
	flags.StringVar(&f.url, "publish-catalog", "", "the base URI of an Iceberg REST catalog in which to register the published tables (default: none)")
	flags.StringVar(&f.token, "publish-catalog-token", "", "its bearer token; better set TURNTABLE_PUBLISH_CATALOG_TOKEN")
	flags.StringVar(&f.credential, "publish-catalog-credential", "", "its OAuth2 client, as ID:SECRET, in place of a token; better set TURNTABLE_PUBLISH_CATALOG_CREDENTIAL")
	flags.StringVar(&f.scope, "publish-catalog-scope", "catalog", "the scope that this client asks for")
	flags.StringVar(&f.tokenURL, "publish-catalog-token-url", "", "where it asks for its tokens (default: the catalog's /v1/oauth/tokens)")
}

// catalog returns nil if there is none.
func (f *publishFlags) catalog() (*outside.Catalog, error) {
	switch {
	case f.credential == "" && f.tokenURL != "":
		return nil, errors.New("--publish-catalog-token-url needs --publish-catalog-credential")
	case f.credential != "" && (f.url == "" || f.token != ""):
		return nil, errors.New("--publish-catalog-credential needs --publish-catalog, and takes the place of --publish-catalog-token")
	case f.url == "":
		return nil, nil
	}
	c, err := outside.New(f.url, f.token)
	if err != nil {
		return nil, fmt.Errorf("--publish-catalog: %w", err)
	} else if f.credential != "" {
		err = c.SignIn(f.credential, f.scope, f.tokenURL)
	}
	return c, err
}
