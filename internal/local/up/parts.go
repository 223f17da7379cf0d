package up

import (
	"os"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

// StartParts runs this machine's parts of a cluster that spans several. Of cfg it uses Dir, Secret and OnExit. caFile has
// the authority of the nodes' certificate, if they have one. It does not wait for the parts to be ready.
func StartParts(cfg Config, caFile string, parts ...Process) (_ *Cluster, err error) {
	c := &Cluster{cfg: cfg, children: map[string]*child{}, started: true, info: Info{Secret: cfg.Secret, CAFile: caFile}}
	if c.trust, err = trust.New(cfg.Secret); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := c.holdLeash(); err != nil {
		return nil, err
	}
	common := []string{"TURNTABLE_SECRET=" + cfg.Secret, leashVariable + "=" + c.leash}
	for _, name := range runtimeVariables {
		if value, set := os.LookupEnv(name); set {
			common = append(common, name+"="+value)
		}
	}
	var names []string
	for _, p := range parts {
		p.Env = environment(slices.Concat(common, p.Env))
		c.info.Processes, names = append(c.info.Processes, p), append(names, p.Name)
	}
	if err := c.RestartAll(names); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}
