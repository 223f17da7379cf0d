package fault

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/local/up"
)

// kind is one way to break a cluster.
type kind struct {
	name, help string
	// do gets every node, the one aimed at first. If it leaves something to undo, the fault
	// is held for its length; if not, it is over when do returns.
	do         action
	leastNodes int
	needs      func(up.Config) error // may be nil
	firewall   bool
	everyNode  bool          // it strikes each node in turn, as a fault of its own
	length     time.Duration // in place of the run's, if set
}

const blip, halfPause, hostPause = 1500 * time.Millisecond, 2 * time.Second, 5 * time.Second

type action func(ctx context.Context, s *strike, nodes []string) error

var kinds = []kind{
	{name: "kill", help: "kill -9 a node, and start it again afterwards", do: some(one, (*strike).kill)},
	{name: "restart", help: "kill -9 a node, and start it again at once", do: restart((*up.Cluster).Kill)},
	{name: "drain", help: "stop a node with SIGTERM, and start it again afterwards", do: some(one, (*strike).drain)},
	{name: "rolling-restart", help: "stop each node in turn with SIGTERM, and start it again at once", do: restart((*up.Cluster).Terminate), everyNode: true},
	{name: "pause", help: "freeze a node with SIGSTOP", do: some(one, (*strike).pause)},
	{name: "flap", help: "freeze and wake a node again and again, for about as long as it takes to notice", do: flap},
	{name: "starve", help: "freeze a node for 20 ms in every 30, as a crowded host does", do: some(one, (*strike).starve)},
	{name: "starve-third", help: "starve a third of the nodes at once", do: some(third, (*strike).starve)},
	{name: "kill-three", help: "kill three successive holders", do: successive((*strike).kill), leastNodes: 4},
	{name: "pause-three", help: "freeze three successive holders", do: successive((*strike).pause), leastNodes: 4},
	{name: "kill-third", help: "kill a third of the nodes at once", do: some(third, (*strike).kill)},
	{name: "kill-two-thirds", help: "kill two thirds of the nodes at once", do: some(twoThirds, (*strike).kill)},
	{name: "pause-two-thirds", help: "freeze two thirds of the nodes at once", do: some(twoThirds, (*strike).pause)},
	{name: "kill-zone", help: "kill a node's whole zone, with its catalog members and pack store", do: onZone((*strike).kill), needs: needZones},
	{name: "pause-zone", help: "freeze that zone, so that it is silent", do: onZone((*strike).pause), needs: needZones},
	{name: "kill-all", help: "kill -9 every part, and start all again after 1.5 s; stalls count from then", do: outage((*strike).killTogether, allRoles...), length: blip},
	{name: "pause-all", help: "freeze every part for 5 s, as a host may; stalls count from the end", do: outage((*strike).pause, allRoles...), length: hostPause},
	{name: "pause-disks", help: "freeze the catalog and the stores for 5 s, as their disk may; likewise", do: outage((*strike).pause, diskRoles...), length: hostPause},
	{name: "slow-catalog-leader", help: "add 500 ms to each sync of the catalog leader's disk, with strace", do: slowCatalogLeader, needs: needStrace},
	{name: "pause-catalog", help: "freeze the whole catalog; stalls count from when it wakes", do: outage((*strike).pause, up.RoleCatalog)},
	{name: "pause-store", help: "freeze the store; likewise", do: outage((*strike).pause, up.RoleStore)},
	{name: "kill-store", help: "kill -9 the store, and start it again afterwards; likewise", do: outage((*strike).kill, up.RoleStore)},
	{name: "pause-store-kill", help: "freeze the store for 4 s, and kill -9 a node halfway through; likewise", do: killWhileStorePauses, length: halfPause},
	{name: "kill-pack-store", help: "kill -9 a pack store, and start it again afterwards", do: onPackStores(1, (*strike).kill)},
	{name: "pause-pack-store", help: "freeze a pack store", do: onPackStores(1, (*strike).pause)},
	{name: "slow-pack-store", help: "start a pack store again with a latency of 300 ms, and afterwards without", do: onPackStores(1, (*strike).slow)},
	{name: "empty-pack-store", help: "kill -9 a pack store, and start it again afterwards with no data", do: onPackStores(1, (*strike).empty)},
	{name: "kill-pack-stores", help: "kill -9 two pack stores; stalls count from their return", do: onPackStores(2, (*strike).kill)},
	{name: "pause-pack-stores", help: "freeze two pack stores; likewise", do: onPackStores(2, (*strike).pause)},
	{name: "blip-catalog", help: "freeze the whole catalog for 1.5 s; likewise", do: outage((*strike).pause, up.RoleCatalog), length: blip},

	{name: "cut-node", help: "cut a node off from its peers", do: cutOff(one), firewall: true},
	{name: "cut-sending", help: "drop what a node sends to its peers", do: cutSending, firewall: true},
	{name: "cut-minority", help: "cut a third of the nodes off from the rest", do: cutOff(third), firewall: true},
	{name: "cut-half", help: "split the nodes evenly", do: cutInHalf, leastNodes: 4, firewall: true},
	{name: "cut-link", help: "cut the link between two nodes", do: cutLink(true), firewall: true},
	{name: "cut-one-way", help: "drop what one node sends to one other", do: cutLink(false), firewall: true},
	{name: "cut-catalog", help: "cut a node off from the catalog", do: cutFrom(up.RoleCatalog), firewall: true},
	{name: "cut-blip", help: "cut a node off from the catalog for 1.5 s", do: cutFrom(up.RoleCatalog), firewall: true, length: blip},
	{name: "cut-whole-store", help: "cut every node off from the store; stalls count from the end", do: cutStore, firewall: true},
	{name: "cut-store", help: "cut a node off from the store", do: cutFrom(up.RoleStore), firewall: true},
	{name: "cut-all", help: "cut a node off from all but its clients", do: cutAll, firewall: true},
	{name: "lose", help: "drop one in ten packets between a node and its peers and the catalog", do: spoil(10, "drop"), firewall: true},
	{name: "reset", help: "reset a node's connections to its peers and the catalog, at one in a hundred packets", do: spoil(1, "reject with tcp reset"), firewall: true},
}

func one(int) int         { return 1 }
func third(n int) int     { return n / 3 }
func twoThirds(n int) int { return 2 * n / 3 }

// stop stops nodes, all at once, and notes how to bring them back.
func (s *strike) stop(nodes []string, do, undo func(node string) error) error {
	s.Victims = append(s.Victims, nodes...)
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return do(node) })
		s.undo = append(s.undo, func() error { return undo(node) })
	}
	return group.Wait()
}

func (s *strike) start(node string) error    { return s.cluster.Restart(node) }
func (s *strike) kill(nodes []string) error  { return s.stop(nodes, s.cluster.Kill, s.start) }
func (s *strike) drain(nodes []string) error { return s.stop(nodes, s.cluster.Terminate, s.start) }
func (s *strike) pause(nodes []string) error { return s.stop(nodes, s.cluster.Pause, s.cluster.Resume) }

func (s *strike) killTogether(parts []string) error {
	err := s.kill(parts)
	s.undo = []func() error{func() error { return s.cluster.RestartAll(parts) }}
	return err
}

func some(count func(int) int, how func(*strike, []string) error) action {
	return func(_ context.Context, s *strike, nodes []string) error { return how(s, nodes[:count(len(nodes))]) }
}

var (
	diskRoles = []string{up.RoleCatalog, up.RoleStore, up.RolePackStore}
	allRoles  = append(diskRoles, up.RoleNode)
)

func outage(how func(*strike, []string) error, roles ...string) action {
	return func(_ context.Context, s *strike, _ []string) error {
		err := how(s, s.parts(roles...))
		s.Victims, s.Outage = nil, true
		return err
	}
}

func killWhileStorePauses(ctx context.Context, s *strike, nodes []string) error {
	return errors.Join(outage((*strike).pause, up.RoleStore)(ctx, s, nil), sleep(ctx, halfPause), s.kill(nodes[:1]))
}

func needZones(c up.Config) error {
	if c.Zones < 3 || c.CatalogMembers < 3 {
		return errors.New("needs --zones and --catalog-members of 3 or more")
	}
	return nil
}

// onZone strikes every part in the zone of the node that is aimed at.
func onZone(how func(*strike, []string) error) action {
	return func(_ context.Context, s *strike, nodes []string) error {
		zoneOf := map[string]string{}
		for _, p := range s.cluster.Info().Processes {
			zoneOf[p.Name] = p.Zone
		}
		elsewhere := func(part string) bool { return zoneOf[part] != zoneOf[nodes[0]] }
		err := how(s, slices.DeleteFunc(s.parts(allRoles...), elsewhere))
		s.Victims = slices.DeleteFunc(s.parts(up.RoleNode), elsewhere)
		return err
	}
}

// onPackStores strikes count of them, and begins with the next one each time.
func onPackStores(count int, how func(*strike, []string) error) action {
	return func(_ context.Context, s *strike, _ []string) error {
		stores := s.parts(up.RolePackStore)
		if stores == nil {
			return errors.New("that fault needs --pack-stores 3")
		}
		err := how(s, slices.Repeat(stores, 2)[len(s.log)%len(stores):][:count])
		s.Victims, s.Outage = nil, count > 1
		return err
	}
}

func (s *strike) slow(stores []string) error {
	restart := func(args ...string) func(string) error {
		return func(name string) error { return errors.Join(s.cluster.Kill(name), s.cluster.Restart(name, args...)) }
	}
	return s.stop(stores, restart("--store-profile=", "--latency=300ms"), restart())
}

func (s *strike) empty(stores []string) error {
	return s.stop(stores, s.cluster.Kill, func(name string) error {
		return errors.Join(os.RemoveAll(filepath.Join(s.cluster.Config().Dir, name)), s.start(name))
	})
}

// successive strikes each holder as soon as it is seen to have made a version.
func successive(how func(*strike, []string) error) action {
	return func(ctx context.Context, s *strike, nodes []string) (err error) {
		for node := nodes[0]; err == nil; {
			if err = how(s, []string{node}); err != nil || len(s.Victims) == 3 {
				break
			}
			node, err = s.aim(ctx)
		}
		return err
	}
}

func restart(end func(*up.Cluster, string) error) action {
	return func(_ context.Context, s *strike, nodes []string) error {
		s.Victims = nodes[:1]
		return errors.Join(end(s.cluster, nodes[0]), s.start(nodes[0]))
	}
}

func flap(ctx context.Context, s *strike, nodes []string) (err error) {
	s.Victims = nodes[:1]
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(s.random.Int64N(int64(most-least)))
	}
	for err == nil && time.Since(s.Start) < s.length {
		err = errors.Join(
			s.cluster.Pause(nodes[0]), sleep(ctx, between(time.Second/2, 3*time.Second)),
			s.cluster.Resume(nodes[0]), sleep(ctx, between(time.Second/20, time.Second)))
	}
	return err
}

// cut installs the rules that add makes.
func (s *strike) cut(add func(*firewall)) error {
	f := newFirewall(s.cluster.Info())
	add(f)
	s.undo = append(s.undo, f.lift)
	return f.apply()
}

func (s *strike) parts(roles ...string) (names []string) {
	for _, p := range s.cluster.Info().Role(roles...) {
		names = append(names, p.Name)
	}
	return names
}

func (s *strike) sever(these, those []string) error {
	return s.cut(func(f *firewall) { f.both(these, those, "drop") })
}

func cutOff(count func(int) int) action {
	return func(_ context.Context, s *strike, nodes []string) error {
		n := count(len(nodes))
		s.Victims, s.CutOff = nodes[:n], true
		return s.sever(nodes[:n], nodes[n:])
	}
}

func cutSending(_ context.Context, s *strike, nodes []string) error {
	s.Victims, s.CutOff = nodes[:1], true
	return s.cut(func(f *firewall) { f.add(nodes[:1], nodes[1:], "drop") })
}

func cutStore(_ context.Context, s *strike, nodes []string) error {
	s.Outage = true
	return s.sever(nodes, s.parts(up.RoleStore))
}

func cutInHalf(_ context.Context, s *strike, nodes []string) error {
	half := len(nodes) / 2
	s.Sides, s.CutOff = [][]string{nodes[:half], nodes[half:]}, true
	return s.sever(nodes[:half], nodes[half:])
}

// cutLink may cost the cluster either end of the link, but only one.
func cutLink(bothWays bool) action {
	return func(_ context.Context, s *strike, nodes []string) error {
		s.Sides = [][]string{nodes[:1], nodes[1:2]}
		if bothWays {
			return s.sever(nodes[:1], nodes[1:2])
		}
		return s.cut(func(f *firewall) { f.add(nodes[:1], nodes[1:2], "drop") })
	}
}

func cutFrom(role string) action {
	return func(_ context.Context, s *strike, nodes []string) error {
		s.Victims = nodes[:1]
		return s.sever(nodes[:1], s.parts(role))
	}
}

func cutAll(_ context.Context, s *strike, nodes []string) error {
	s.Victims, s.CutOff = nodes[:1], true
	return s.sever(nodes[:1], slices.Concat(nodes[1:], s.parts(up.RoleCatalog, up.RoleStore, up.RolePackStore)))
}

func spoil(percent int, verdict string) action {
	return func(_ context.Context, s *strike, nodes []string) error {
		s.Victims = nodes[:1]
		return s.cut(func(f *firewall) {
			f.both(nodes[:1], slices.Concat(nodes[1:], s.parts(up.RoleCatalog)), sometimes(percent, verdict))
		})
	}
}
