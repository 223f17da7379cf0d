package rig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/local/up"
)

const partStartTimeout = 3 * time.Minute

// runPart runs this machine's node, catalog member or store until the run is over.
func (m *machine) runPart(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if m.Role == up.RoleNode {
		if err := m.awaitReady(ctx, up.RoleCatalog, up.RoleStore); err != nil {
			return err
		}
		if err := m.serveNode(ctx); err != nil {
			return err
		}
	}
	process, err := m.process()
	if err != nil {
		return err
	}
	ended := func(p up.Process, err error) {
		m.trouble(history.Unproven, "%s ended by itself (%v); see %s", p.Name, err, p.Log)
	}
	part, err := up.StartParts(up.Config{Dir: m.Work, Secret: m.Secret, OnExit: ended}, m.Load.CAFile, process)
	if err != nil {
		return err
	}
	defer part.Stop()
	m.part.Store(part)
	if err := m.awaitPart(ctx, partStartTimeout); err != nil {
		return err
	}
	m.logf("ready")
	if m.board.reach(ready); m.Role == up.RoleNode {
		defer m.keepMetrics(ctx)()
	}
	if _, err := m.awaitStart(ctx); err != nil {
		return err
	}
	for i := range m.events {
		m.playShare(ctx, i)
	}
	return await(ctx, m.runIsOver)
}

func (m *machine) awaitPart(ctx context.Context, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return m.part.Load().AwaitReady(ctx, m.Name)
}

// process returns the command of this machine's part.
func (m *machine) process() (up.Process, error) {
	self, err := os.Executable()
	binary := cmp.Or(m.Cluster.Binary, self)
	p := up.Process{Role: m.Role, Name: m.Name, Zone: m.Zone, Host: m.Host, Log: filepath.Join(m.Out, m.Name+".log")}
	var members []string
	for _, member := range m.withRole(up.RoleCatalog) {
		members = append(members, member.address(servicePort))
	}
	var args []string
	switch data := filepath.Join(m.Work, "data"); m.Role {
	case up.RoleStore:
		binary, p.URL, args = self, "http://"+m.address(servicePort), []string{"--dir", data}
	case up.RoleCatalog:
		p.URL, args = "https://"+m.address(servicePort), []string{"--dir", data, "--advertise", m.address(servicePort), "--members", strings.Join(members, ",")}
	default:
		access, secret := m.trust.StoreKeys()
		p.URL, p.Env, args = m.Load.Nodes[m.place].URL, slices.Concat([]string{"AWS_ACCESS_KEY_ID=" + access, "AWS_SECRET_ACCESS_KEY=" + secret}, m.Cluster.NodeEnv), m.nodeArgs(members)
	}
	p.Argv = slices.Concat([]string{binary, m.Role, "--listen", m.listen(servicePort), "--debug-listen", m.local(debugPort)}, args)
	return p, err
}

func (m *machine) nodeArgs(catalog []string) []string {
	args := []string{
		"--name", m.Name, "--zone=" + m.Zone, "--advertise", m.Host, "--peer-listen", m.listen(peerPort), "--kafka-listen", m.listen(kafkaPort),
		"--catalog", "https://" + strings.Join(catalog, ",https://"), "--store", "http://" + m.local(frontPort),
		fmt.Sprint("--catalog-latency=", m.Cluster.CatalogLatency), fmt.Sprint("--peer-latency=", m.Cluster.PeerLatency),
	}
	if files := m.serverFiles(); m.Cluster.TLS {
		args = append(args, "--tls-cert", files.Certificate, "--tls-key", files.Key)
	} else {
		args = append(args, "--allow-plaintext")
	}
	return append(args, m.Cluster.NodeArgs...)
}

// playShare stops this machine's part at an event's time, if the event is aimed at it, and brings it back.
func (m *machine) playShare(ctx context.Context, index int) {
	e, part := m.events[index], m.part.Load()
	if !m.isVictim(ctx, e) || !m.awaitMoment(ctx, e.from) {
		return
	}
	if e.target == eachNode && m.place > 0 && !m.awaitRecoveryFrom(ctx, index-1) {
		m.note("was not restarted, because the node before it had not come back")
		return
	}
	update := func(change func(*played)) {
		m.board.update(func(s *status) { change(&s.Played[len(s.Played)-1]) })
	}
	m.board.update(func(s *status) { s.Played = append(s.Played, played{Event: index, Start: m.clock()}) })
	m.logf("%s begins", e.name)
	stuck := time.AfterFunc(time.Minute, func() {
		m.trouble(history.NotRecovered, "%s had not stopped a minute into %s, and was killed", m.Name, e.name)
		_ = part.Kill(m.Name) // It may have ended just now.
	})
	err := e.stop(part, m.Name)
	if stuck.Stop(); !e.atOnce {
		m.awaitMoment(ctx, e.to)
	}
	if e.resume != nil {
		err = errors.Join(err, e.resume(part, m.Name))
	}
	if update(func(p *played) { p.End = m.clock() }); err != nil {
		m.trouble(history.Unproven, "%s of %s: %v", e.name, m.Name, err)
	}
	if e.resume == nil {
		return
	}
	if err := m.awaitPart(ctx, history.StallLimit); err != nil && m.Role == up.RoleNode {
		m.trouble(history.NotRecovered, "%v after the end of %s: %v", history.StallLimit, e.name, err)
	} else if err != nil { // No promise says how soon a catalog member has caught up.
		m.note("was not ready %v after the end of %s", history.StallLimit, e.name)
	} else {
		update(func(p *played) { p.Recovered = true })
		m.logf("has recovered from %s", e.name)
	}
}

// isVictim asks the cluster, shortly before the event, if that is aimed at the hottest table's holder.
func (m *machine) isVictim(ctx context.Context, e event) bool {
	if !e.needsHolder() {
		return e.strikes(m.Machine, Machine{})
	}
	if mayBe := m.Role == up.RoleNode || m.Role == up.RoleCatalog && e.target == aZone; !mayBe || !m.awaitMoment(ctx, e.from-aimLead) {
		return false
	}
	asking, cancel := context.WithTimeout(ctx, e.from-m.elapsed())
	defer cancel()
	name, err := m.Load.HottestHolder(asking)
	i := slices.IndexFunc(m.machines, func(holder Machine) bool { return holder.Name == name })
	if err != nil || i < 0 {
		m.note("could not learn in time whom %s was aimed at: %v", e.name, err)
		return false
	}
	return e.strikes(m.Machine, m.machines[i])
}

// awaitMoment waits until so long after the start of the warm-up. It reports false if the load or ctx ends first.
func (m *machine) awaitMoment(ctx context.Context, at time.Duration) bool {
	goesOn := func() bool {
		end := m.lookout.endBy()
		return (end == 0 || m.elapsed() < end) && !m.runIsOver()
	}
	return await(ctx, func() bool { return m.elapsed() >= at || !goesOn() }) == nil && goesOn()
}

// awaitRecoveryFrom waits as an operator would before restarting the next node. Otherwise one that fails to start could take all down.
func (m *machine) awaitRecoveryFrom(ctx context.Context, index int) (recovered bool) {
	ctx, cancel := context.WithTimeout(ctx, history.StallLimit)
	defer cancel()
	return await(ctx, func() bool {
		m.lookout.each(func(s *sighting) { recovered = recovered || s.faults[index].Recovered })
		return recovered
	}) == nil
}
