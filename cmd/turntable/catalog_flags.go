package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/table"
)

// catalogFlags say how to reach the catalog: the bundled one, or an etcd of the user's own.
type catalogFlags struct {
	urls           []string
	files          trust.Files
	user, password string
}

func (c *catalogFlags) register(flags *pflag.FlagSet) {
	flags.StringSliceVar(&c.urls, "catalog", nil, "the URLs of the catalog's members")
	flags.StringVar(&c.files.Authority, "catalog-ca", "", "for your own etcd: the file of the authority that signed its certificate, or \""+trust.SystemRoots+"\"")
	flags.StringVar(&c.files.Certificate, "catalog-cert", "", "for your own etcd: a client certificate")
	flags.StringVar(&c.files.Key, "catalog-key", "", "that certificate's key")
	flags.StringVar(&c.user, "catalog-user", "", "for your own etcd: the user to sign in as")
	flags.StringVar(&c.password, "catalog-password", "", "that user's password; set it as TURNTABLE_CATALOG_PASSWORD")
}

func (c *catalogFlags) config(cluster *trust.Trust) (config catalog.Config, err error) {
	config = catalog.Config{Endpoints: c.urls, TLS: cluster.ClientTLS(), User: c.user, Password: c.password}
	if c.files != (trust.Files{}) {
		config.TLS, err = c.files.Dialing()
	}
	return config, err
}

func registerGroups(flags *pflag.FlagSet, groups *int) {
	*groups = table.DefaultGroups
	flags.Func("groups", fmt.Sprintf("how many turns a new cluster's tables are divided among, the same on all nodes; the groups command raises the number later (default %d)", *groups),
		func(text string) (err error) {
			if *groups, err = strconv.Atoi(text); err != nil || *groups < 1 || *groups > table.MaxGroups {
				return fmt.Errorf("it must be from 1 to %d", table.MaxGroups)
			}
			return nil
		})
}
