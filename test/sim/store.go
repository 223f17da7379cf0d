package sim

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
)

// How long a node waits for the store.
const (
	uploadTimeout = 3 * time.Second
	lookTimeout   = 4 * time.Second
	namesTimeout  = 10 * time.Second
)

// store models the objects that commits depend on: uploads, and archived names.
type store struct {
	*world
	latency        time.Duration
	failures, slow float64 // chances

	packs *packStores // if there are any

	objects     map[string]*object
	uncollected []*object
	manifests   map[string]*manifest
	lapses      bool // see lapses.go

	newest *object  // the pack with rows that was sent last
	held   []func() // the ends of PUTs that a script keeps on their way
}

// object is a pack, or what a change brings in.
type object struct {
	key   string
	epoch table.Epoch
	by    *host
	bytes []byte
	named int // by so many attempts

	position table.Position // in its key, if it has convoys

	held, durable, deleted bool

	// These are for Options.Restarts.
	restarts     int64 // how many came before its name
	landed, lost bool
}

// manifest is a checkpoint's archive of names.
type manifest struct {
	history *history
	through uint64
	epoch   table.Epoch // when it was written, which decides what it has forgotten
	blind   bool        // a planted bug
	// keys has only runs and lapses. It is nil if keys are forgotten in one step, as at format 6.
	keys *archive.Manifest
}

func (m *manifest) find(name table.Name) (table.Landing, bool) {
	l, ok := m.history.landings[name]
	if name.IsEnd() {
		for _, end := range m.history.ends[name] {
			if end.Version <= m.through {
				l, ok = end, true
			}
		}
	}
	if !ok || l.Version > m.through {
		return table.Landing{}, false
	}
	if name.Kind.Expires() && m.hasDropped(l.Version) {
		return table.Landing{}, false
	}
	return l, true
}

// MayHold is wrong about one absent name in eight: far more than the real filters.
func (m *manifest) MayHold(name table.Name) bool {
	_, ok := m.find(name)
	return ok && !m.blind || (table.Checksum([]byte(name.String()))+uint32(m.through))%8 == 0
}

// draw returns how long a request takes, and whether it succeeds.
func (s *store) draw(p *process, timeout time.Duration) (time.Duration, bool) {
	delay, ok := s.around(s.latency)+p.host.slowStore, !s.chance(s.failures)
	switch {
	case p.host.noStore || delay > timeout:
		return timeout, false
	case s.chance(s.slow):
		return s.between(0, uploadTimeout), ok
	}
	return delay, ok
}

// call has done told, some time later, whether a request succeeded.
func (s *store) call(p *process, timeout time.Duration, done func(ok bool)) {
	delay, ok := s.draw(p, timeout)
	ok = ok && !p.host.noReads
	s.after(delay, func() { p.do(func() { done(ok) }) })
}

// put stores a new object, and has done told its key, or "" if the request failed.
// A request that failed may still have stored it.
func (s *store) put(p *process, epoch table.Epoch, body []byte, done func(key string)) *object {
	return s.putStamped(p, epoch, 0, body, done)
}

func (s *store) putStamped(p *process, epoch table.Epoch, stamp int64, body []byte, done func(key string)) *object {
	o := &object{key: table.PackPrefix + table.Position{Epoch: epoch, Revision: s.stamps.revision}.String() + "-" + strconv.Itoa(len(s.objects)), epoch: epoch, by: p.host, bytes: body, restarts: s.restarts.noted}
	if stamp != 0 {
		o.key = table.Stamped(o.key, stamp)
	}
	s.objects[o.key], s.uncollected = o, append(s.uncollected, o)
	p.requests++
	s.watch.onPut()
	var (
		ok, durable bool
		end         func()
	)
	end = func() {
		if o.held {
			s.held = append(s.held, func() { o.held = false; end() })
			return
		}
		key := ""
		if o.durable = durable || s.packs == nil && (ok || !p.host.noStore && s.chance(0.5)); ok || s.Bug == HopefulPut {
			key = o.key
		}
		p.do(func() { done(key) })
	}
	if s.packs != nil {
		s.packs.put(p, o.key, func(decided, taken bool) { ok, durable = decided, taken; end() })
		return o
	}
	delay, ok := s.draw(p, uploadTimeout)
	s.after(delay, end)
	return o
}

func (s *store) probe(p *process, e machine.Probe) {
	done := func(ok bool) {
		reply := machine.Probed{Probe: e}
		if !ok {
			reply.Err = errors.New("the probe failed")
		}
		p.step(reply)
	}
	if e.Write {
		s.put(p, e.Epoch, nil, func(key string) { done(key != "") })
	} else {
		s.call(p, lookTimeout, func(ok bool) { done(ok && !s.packs.out()) })
	}
}

func (s *store) release() {
	for _, end := range s.held {
		s.after(s.around(s.latency), end)
	}
	if s.held = nil; s.newest != nil {
		s.newest.held = false
	}
}

func (s *store) readNames(p *process, done func(ok bool)) {
	if p.host.noLarge {
		s.after(lookTimeout, func() { p.do(func() { done(false) }) })
		return
	}
	s.call(p, namesTimeout, done)
}

func (s *store) loadNames(by *incarnation, e commit.LoadNames) {
	t := s.catalog.table(e.Table)
	// A manifest that has been replaced may have been deleted.
	found := func() bool { return !t.noNames && (e.Root.Manifest == t.root.Manifest || s.chance(0.5)) }
	s.readNames(by.process, func(ok bool) {
		reply := commit.NamesLoaded{Group: e.Group, Table: e.Table, Root: e.Root, Undelivered: !ok}
		if ok && found() {
			reply.Names = cmp.Or(s.manifests[e.Root.Manifest], &manifest{history: t}) // An erased table that the catalog has forgotten has none.
		}
		by.step(reply)
	})
}

func (s *store) lookup(by *incarnation, e commit.Lookup) {
	s.counts[Lookups]++
	s.readNames(by.process, func(ok bool) {
		reply := commit.LookedUp{Lookup: e, Failed: !ok || s.catalog.table(e.Table).noNames, Undelivered: !ok}
		if !reply.Failed {
			reply.Landing, _ = e.In.(*manifest).find(e.Name)
		}
		by.step(reply)
	})
}

// checkpoint plans the archiving of all or part of a table's tail. It returns false if there is none.
func (s *store) checkpoint(t *history) (table.Change, bool) {
	tail := t.head.Version - t.root.Through
	if tail == 0 {
		return table.Change{}, false
	}
	if s.manifests == nil {
		s.manifests = map[string]*manifest{}
	}
	key, through := strconv.FormatUint(uint64(s.catalog.epoch), 16)+"-manifest-"+strconv.Itoa(len(s.manifests)), t.head.Version
	if s.chance(0.5) {
		through -= s.rand.Uint64N(tail)
	}
	s.manifests[key] = &manifest{history: t, through: through, epoch: s.catalog.epoch, blind: s.Bug == BlindFilter}
	if s.lapses && s.Bug != NoLapse {
		s.manifests[key].lapseAfter(s.manifests[t.root.Manifest])
	}
	return table.Change{Kind: table.Checkpoint, Base: t.root.Manifest, Manifest: key, Through: through}, true
}

// collect deletes what the shipped rule calls garbage. It waits out no grace period,
// which is there for readers and must not be needed by commits.
func (s *store) collect() {
	reached := s.catalog.reached()
	s.catalog.moments = nil
	s.catalog.noteMoment()
	s.uncollected = slices.DeleteFunc(s.uncollected, func(o *object) bool {
		garbage := maintain.Garbage(o.key, s.catalog.epoch, reached)
		o.deleted = garbage
		if garbage {
			s.counts[Deleted] += o.named
		}
		return garbage
	})
}
