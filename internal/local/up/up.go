// Package up runs a whole cluster on this machine, each part as its own process. It is the
// body of `turntable up`, and how the benchmark and the tests start and break clusters.
package up

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/filelock"
	"github.com/turntable-db/turntable/internal/local/ports"
)

const (
	startTimeout = 3 * time.Minute
	probeTimeout = 2 * time.Second
	pollInterval = 20 * time.Millisecond
)

// Cluster is a running cluster. Its methods are safe for concurrent use.
type Cluster struct {
	cfg      Config
	trust    *trust.Trust
	leash    string
	releases []func() // of the directory, the ports and the leash
	stop     sync.Once

	mu       sync.Mutex
	info     Info
	children map[string]*child // the latest process of each part
	started  bool              // cluster.json has been written
	stopping bool
}

// Start returns once every node takes writes and cluster.json is written. ctx bounds only the start.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	if err := cfg.setDefaults(); err != nil {
		return nil, err
	}
	if err := CheckFormat(cfg.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := filelock.Try(cfg.Dir)
	if errors.Is(err, filelock.ErrHeld) {
		return nil, fmt.Errorf("%s is in use by another cluster: stop that one, or choose another --dir", cfg.Dir)
	} else if err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, children: map[string]*child{}, releases: []func(){func() { lock.Close() }}}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	for _, step := range []func() error{c.writeFormat, c.noteMembers, c.prepareDir, c.loadSecret, c.claimPorts, c.cfg.issueCertificate, c.holdLeash} {
		if err := step(); err != nil {
			return err
		}
	}
	c.info = c.cfg.plan(c.trust, c.leash)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// Nodes would wait for the others by themselves, but with a back-off that is slower than this.
	for _, parts := range [][]Process{c.info.Role(RoleCatalog, RoleStore, RolePackStore), c.info.Role(RoleNode)} {
		if c.cfg.WithoutNodes && parts[0].Role == RoleNode {
			return nil
		}
		var names []string
		for _, p := range parts {
			if err := c.Restart(p.Name); err != nil {
				return err
			}
			names = append(names, p.Name)
		}
		if err := c.AwaitReady(ctx, names...); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.started = true
	return c.writeInfo()
}

// prepareDir also removes what a killed run left behind.
func (c *Cluster) prepareDir() error {
	stale, err := filepath.Glob(filepath.Join(c.cfg.Dir, leashPrefix+"*"))
	for _, path := range append(stale, filepath.Join(c.cfg.Dir, infoFile)) {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return errors.Join(err, os.MkdirAll(filepath.Join(c.cfg.Dir, "logs"), 0o700))
}

func (c *Cluster) claimPorts() error {
	if c.cfg.BasePort == 0 {
		base, release, err := ports.Reserve(c.cfg.offsets())
		if err == nil {
			c.cfg.BasePort, c.releases = base, append(c.releases, release)
		}
		return err
	}
	// The parts of a run that was killed a moment ago may still be dying.
	patience := time.Now().Add(time.Second)
	for _, offset := range c.cfg.offsets() {
		address := c.cfg.address(offset)
		err := ports.Check(address)
		for ; errors.Is(err, syscall.EADDRINUSE); err = ports.Check(address) {
			if time.Now().After(patience) {
				return fmt.Errorf("port %s is already in use: stop what listens there, or choose another --base-port", address)
			}
			time.Sleep(pollInterval)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) holdLeash() error {
	c.leash = filepath.Join(c.cfg.Dir, leashPrefix+strings.ToLower(rand.Text()))
	if err := os.WriteFile(c.leash, nil, 0o600); err != nil {
		return err
	}
	lock, err := filelock.Try(c.leash)
	if err == nil {
		c.releases = append(c.releases, func() { os.Remove(c.leash); lock.Close() })
	}
	return err
}

// writeInfo needs c.mu.
func (c *Cluster) writeInfo() error {
	b, err := json.MarshalIndent(c.info, "", "  ")
	if err != nil {
		return err
	}
	return WritePrivate(filepath.Join(c.cfg.Dir, infoFile), append(b, '\n'))
}

// Info returns what cluster.json holds.
func (c *Cluster) Info() Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	info := c.info
	info.Processes = slices.Clone(info.Processes)
	return info
}

// Config returns the configuration with its defaults filled in. Starting it again after
// Stop gives the same cluster.
func (c *Cluster) Config() Config { return c.cfg }

// Trust returns credentials of a member, by which to reach the catalog.
func (c *Cluster) Trust() *trust.Trust { return c.trust }

// AwaitReady returns once the named parts all serve at the same time: for a node, that it
// takes writes. It fails if one of them ends.
func (c *Cluster) AwaitReady(ctx context.Context, names ...string) error {
	config, err := trust.Files{Authority: c.Info().CAFile}.Dialing()
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config}, Timeout: probeTimeout}
	defer client.CloseIdleConnections()
	for ready := 0; ready < len(names); {
		ch, err := c.child(names[ready])
		if err != nil {
			return err
		}
		if c.ready(ctx, client, ch.Process) {
			ready++
			continue
		}
		for _, name := range names {
			if other, err := c.child(name); err == nil && other.ended() {
				return fmt.Errorf("%s ended (%w): %s", name, cmp.Or(other.err, errors.New("exit status 0")), other.lastWords())
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %s", ch.Name, ctx.Err(), ch.lastWords())
		case <-time.After(pollInterval * time.Duration(1+ready/10)):
			ready = 0
		}
	}
	return nil
}

func (c *Cluster) ready(ctx context.Context, client *http.Client, p Process) bool {
	if p.Role == RoleCatalog {
		return etcd.Serving(ctx, strings.TrimPrefix(p.URL, "https://"), c.trust)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return p.Role != RoleNode || response.StatusCode == http.StatusOK // any answer shows that the store is up
}

// Stop ends every part, those restarted by hand too, and returns when all are gone. Nodes go
// first, so that they can finish the writes that they have taken.
func (c *Cluster) Stop() {
	c.stop.Do(func() {
		c.mu.Lock()
		c.stopping = true
		c.mu.Unlock()
		os.Remove(filepath.Join(c.cfg.Dir, infoFile))
		c.stopAll(c.info.Role(RoleNode))
		c.stopAll(c.info.Role(RoleCatalog, RoleStore, RolePackStore))
		for _, release := range slices.Backward(c.releases) {
			release()
		}
	})
}
