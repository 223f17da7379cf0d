package up

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
)

// cores says where each part may run when the nodes have cores of their own.
type cores struct {
	nodes [][]int
	rest  []int // for the catalog, the store and whatever loads the cluster
}

// dealCores gives each node its own cores. It refuses to share any, since a figure for
// "nodes of four cores" means nothing if something else runs there too.
func dealCores(allowed []int, nodes, each int) (c cores, err error) {
	if each < 1 || nodes*each >= len(allowed) {
		return c, fmt.Errorf("%d nodes cannot have %d cores each: there are %d, and the other parts need at least one", nodes, each, len(allowed))
	}
	for i := range nodes {
		c.nodes = append(c.nodes, allowed[i*each:(i+1)*each])
	}
	c.rest = allowed[nodes*each:]
	return c, nil
}

// SetCoresAside takes so many of the cores that no node has from the other parts, and from some more processes, and confines this one to them.
// undo lets this process run anywhere again.
func (c *Cluster) SetCoresAside(n int, others ...int) (undo func() error, err error) {
	rest := c.cfg.cores.rest
	if n >= len(rest) {
		return nil, fmt.Errorf("%d cores cannot be set aside, since the nodes leave only %d", n, len(rest))
	}
	for _, p := range c.Info().Role(RoleCatalog, RoleStore, RolePackStore) {
		others = append(others, p.PID)
	}
	for _, pid := range others {
		err = errors.Join(err, confineProcess(pid, rest[n:]))
	}
	undo = func() error { return c.BorrowNodeCores(true) }
	return undo, errors.Join(err, confineProcess(os.Getpid(), rest[:n]))
}

// KeepOffNodeCores confines this process to the cores that no node has, if Config.NodeCores is set.
func (c *Cluster) KeepOffNodeCores() error {
	if c.cfg.NodeCores == 0 {
		return nil
	}
	return confineProcess(os.Getpid(), c.cfg.cores.rest)
}

// BorrowNodeCores lets this process use the nodes' cores too, or keeps it off them again. Go's runtime follows at once.
func (c *Cluster) BorrowNodeCores(borrow bool) error {
	if c.cfg.NodeCores == 0 {
		return nil
	}
	allowed := c.cfg.cores.rest
	if borrow {
		allowed = append(slices.Concat(c.cfg.cores.nodes...), allowed...)
	}
	err := confineProcess(os.Getpid(), allowed)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.SetDefaultGOMAXPROCS()
	}
	return err
}

// ShareNodeCores makes all nodes share the first one's cores, or gives each its own back.
func (c *Cluster) ShareNodeCores(share bool) error {
	if c.cfg.NodeCores == 0 {
		return errors.New("the nodes have no cores of their own: set --node-cores")
	}
	for i, node := range c.Info().Role(RoleNode) {
		if share {
			i = 0
		}
		if err := confineProcess(node.PID, c.cfg.cores.nodes[i]); err != nil {
			return err
		}
	}
	return nil
}
