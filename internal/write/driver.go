package write

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
	"github.com/turntable-db/turntable/internal/write/versionlog"
)

// This file carries out the machine's effects, and decides nothing. One goroutine runs the machine and
// never blocks: each request to the catalog or the store has a goroutine of its own, and its answer is an event.

const (
	// lentStacks is how many requests to the catalog and the store can be under way without each growing a stack anew.
	lentStacks = 64
	// storeWait bounds a request for archived names.
	storeWait = 10 * time.Second
	// summariesWait bounds how long a holder keeps names in memory that a checkpoint has archived.
	summariesWait = time.Second
	// coldSummariesWait is how long writes wait for all of them, before each fetches the blocks that it needs.
	coldSummariesWait = 300 * time.Millisecond
	// logWait bounds how long a pack waits for its part of the version log.
	logWait = time.Second
)

func (s *Service) post(event machine.Event) { s.events.put(event, s.ctx.Done()) }

// handle makes a channel's messages events.
func handle[E, M any, P mesh.Message[M]](s *Service, c mesh.Channel, decode func(from string, message P) (E, error)) {
	mesh.Handle(s.config.Mesh, c, func(from string, message P) error {
		event, err := decode(from, message)
		if err == nil {
			s.post(event)
		}
		return err
	})
}

func (s *Service) onUploadMessage(from string, m *upload.Message) (upload.Received, error) {
	if len(m.Rows) > 0 && m.Load > 0 { // In an answer, Load is a rate.
		s.metrics.askedToUpload.Add(float64(m.Load))
	}
	return upload.Receive(from, m)
}

// Run runs the machine until the service's context ends.
func (s *Service) Run() {
	timer, timerAt := time.AfterFunc(upload.Never, func() { s.post(commit.Wake{}) }), upload.Never
	defer timer.Stop()
	defer s.stacks.Close()
	var told *member.Status
	for {
		events := s.events.take(s.ctx.Done(), s.machine.Gathers())
		if events == nil {
			return
		}
		clock := time.Now()
		now := commit.Now{Monotonic: clock.Sub(s.started), Wall: clock.UnixMicro()}
		// This comes before any answer that the catalog has given in a new history.
		if lineage := s.config.Catalog.Lineage(); lineage.Current() != s.machine.History() {
			s.log.Enter(lineage.Current())
			s.step(now, lineage)
		}
		if status := s.Status(); status != told {
			told = status
			s.step(now, member.Changed{Status: *status})
		}
		for _, event := range events {
			s.step(now, event)
		}
		if next := s.machine.Next(); next < timerAt || events[len(events)-1] == (commit.Wake{}) {
			timerAt = next
			timer.Reset(next - now.Monotonic)
		}
	}
}

// step also shows the machine's state to other goroutines.
func (s *Service) step(now commit.Now, event machine.Event) {
	effects := s.machine.Step(now, event)
	s.stamped.Store(s.machine.Stamped())
	for _, effect := range effects {
		s.carryOut(effect)
	}
	if was, is := *s.refusal.Load(), s.machine.Ready(); was != is { //nolint:errorlint // any change counts
		s.refusal.Store(new(is))
		if was == nil {
			s.config.Log.Warn("refusing writes", "reason", is)
		}
	}
	switch e := event.(type) {
	case commit.Message:
		s.showArchived(&e)
	case upload.Tick:
		s.report.Store(new(s.machine.Report()))
		s.metrics.stages.show(s.machine.Stages())
		s.standBy(now.Monotonic)
		s.Ticked <- s.Report().Tick
	}
}

func (s *Service) carryOut(effect machine.Effect) {
	switch e := effect.(type) {
	case *machine.Attempt:
		close(e.Caller.(chan struct{}))
	case machine.Committing:
		s.share(e.Attempts)
	case machine.Send:
		s.config.Mesh.Send(e.Address, mesh.Commits, e.Proto())
	case upload.Send:
		s.config.Mesh.Send(e.To, mesh.Uploads, e.Message)
	case machine.Notify:
		for _, peer := range e.To {
			s.config.Mesh.Send(peer.Address, mesh.Fitness, e.Notice)
		}
	case upload.OverBudget:
		s.metrics.overspent(e.Requests)
	case upload.Put:
		askedIn := s.machine.History()
		go s.stacks.Run(func() { s.putPack(e, askedIn) })
	case machine.Confirm:
		go func() { s.post(machine.Confirmed{Confirm: e, Failed: s.config.Catalog.Confirm(s.ctx) != nil}) }()
	case machine.OpenLanes:
		go func() {
			revision, _ := s.config.Catalog.OpenLanes(s.ctx, e.Groups, e.RaisedTo) // The next write tries again.
			s.post(machine.LanesOpened{OpenLanes: e, Revision: revision})
		}()
	case machine.Probe:
		go s.probe(e)
	case machine.Call:
		go s.stacks.Run(func() { s.post(machine.Returned{Session: e.Session, Event: s.call(e.Effect)}) })
	}
}

func (s *Service) share(attempts []*machine.Attempt) {
	copies := make([]table.Copy, 0, len(attempts))
	for _, a := range attempts {
		if a.Rows != nil {
			copies = append(copies, table.Copy{Table: a.Table, Attempt: a.Write.Attempt, Rows: a.Rows})
			if !strings.Contains(a.Write.File.Object, s.process) {
				s.metrics.delegated.Inc()
			}
		}
	}
	s.config.Share(copies)
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// putPack gives a pack its stamp only together with the part of the version log that this needs.
// Without that, it gets an earlier stamp, and the origins that asked for this one store their own.
func (s *Service) putPack(p upload.Put, askedIn table.History) {
	part := s.log.Logged(p.Stamp)
	if slices.ContainsFunc(p.Parts, func(rows []byte) bool { return len(rows) == 0 }) { // which ask for a stamp
		ctx, cancel := context.WithTimeout(s.ctx, logWait)
		part, _ = s.log.Part(ctx, p.Stamp)
		cancel()
	}
	ctx := s.ctx
	if p.Frees {
		ctx = store.WithPurpose(ctx, store.Freeing)
	}
	key, err := s.storePack(ctx, p.Epoch, p.Tag, p.Parts, part)
	if err == nil {
		s.log.Stored(part)
	} else {
		s.log.Failed(part)
	}
	if errors.Is(err, store.ErrFull) && strings.HasPrefix(key, table.StampPrefix) && part.Bytes != nil && part.History == askedIn {
		// Such a store may still take empty objects. This one lets reads and revocations go on, but acknowledges no version.
		key, err = s.storePack(ctx, p.Epoch, "", nil, versionlog.Part{History: askedIn, Stamp: p.Stamp, Lacking: true})
	}
	if err != nil {
		key = ""
	}
	s.post(upload.Stored{Pack: p.Pack, Object: key, Never: store.IsNotStored(err)})
}

func (s *Service) storePack(ctx context.Context, epoch table.Epoch, tag string, writes [][]byte, log versionlog.Part) (key string, _ error) {
	var body []byte
	if len(writes) == 1 && log.Bytes == nil {
		body = writes[0]
	} else {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		*buffer = (*buffer)[:0]
		for _, rows := range writes {
			*buffer = append(*buffer, rows...)
		}
		*buffer = append(*buffer, log.Bytes...)
		body = *buffer
	}
	s.metrics.packs.Inc()
	key = s.packKey(epoch, tag, len(body)-len(log.Bytes), log)
	return key, s.config.Store.Put(ctx, key, body)
}

func (s *Service) packKey(epoch table.Epoch, tag string, rowBytes int, log versionlog.Part) string {
	position := table.Position{Epoch: max(epoch, log.Epoch), Revision: max(s.config.Catalog.Revision(), log.Stamp)}
	name := position.String() + "-" + s.process + "-" + strconv.FormatUint(s.packs.Add(1), 36) + tag
	if log.Bytes != nil {
		name = table.WithLog(name, rowBytes)
	}
	if log.Stamp != 0 && log.Gaps {
		name = table.WithGaps(name)
	}
	if log.Lacking {
		name = table.WithoutLog(name)
	}
	name = table.StampedIn(name, log.Stamp, log.History)
	if rowBytes == 0 && (log.Stamp != 0 || log.Bytes != nil) {
		return table.StampPrefix + name
	}
	return table.PackPrefix + name
}

func (s *Service) probe(p machine.Probe) {
	if p.Write {
		key := s.packKey(p.Epoch, "", 0, versionlog.Part{History: s.config.Catalog.Lineage().Current()})
		s.post(machine.Probed{Probe: p, Err: s.config.Store.Put(store.Probing(s.ctx), key, nil)})
	} else {
		s.post(machine.Probed{Probe: p, Err: s.config.Look(s.ctx)})
	}
}

// call makes any other request of a commit machine than a swap, and returns the answer.
func (s *Service) call(request commit.Effect) commit.Event {
	switch e := request.(type) {
	case commit.TrialSwap:
		return commit.TrialDone{TrialSwap: e, Failed: s.config.Catalog.TrialSwap(s.ctx) != nil}
	case commit.Load:
		snapshot, err := s.config.Catalog.Load(s.ctx, e.Group, e.Tables, e.Whole)
		loaded := commit.Loaded{Load: e, GroupSnapshot: snapshot, Failed: err != nil, LastSwap: s.config.Catalog.SwapSeen()}
		loaded.Prepare()
		return loaded
	case commit.LoadNames:
		names, err := s.loadNames(e)
		return commit.NamesLoaded{Group: e.Group, Table: e.Table, Root: e.Root, Names: names, Undelivered: undelivered(err)}
	case commit.Sift:
		ctx, cancel := store.WithTimeout(s.ctx, s.config.Store, storeWait)
		defer cancel()
		return commit.Sifted{Sift: e, In: e.In.(*archive.Names).Sift(ctx, e.Names)}
	default:
		lookup := e.(commit.Lookup)
		ctx, cancel := store.WithTimeout(s.ctx, s.config.Store, storeWait)
		defer cancel()
		landing, _, err := lookup.In.(*archive.Names).Lookup(ctx, lookup.Name)
		return commit.LookedUp{Lookup: lookup, Landing: landing, Failed: err != nil, Undelivered: undelivered(err)}
	}
}

// undelivered reports whether a read of the archive failed in a way that it might not on another node.
func undelivered(err error) bool { return err != nil && !archive.IsDamage(err) }

func (s *Service) loadNames(l commit.LoadNames) (table.OlderNames, error) {
	ctx, cancel := store.WithTimeout(s.ctx, s.config.Store, storeWait)
	defer cancel()
	names, err := s.config.Archive.Names(ctx, l.Root)
	if err != nil {
		if s.ctx.Err() == nil {
			s.config.Log.Warn("could not load a table's dedup index", "table", l.Root.Name, "error", err)
		}
		return nil, err
	}
	fetched := make(chan struct{})
	contain.Go(func() {
		defer close(fetched)
		ctx, cancel := store.WithTimeout(s.ctx, s.config.Store, storeWait)
		defer cancel()
		names.Prefetch(ctx)
	})
	// After a checkpoint the holder goes on with the index that it has until the new one's summaries are in memory. After a
	// takeover a busy table's writes need all blocks, which come far sooner in large pieces than in a request for each.
	wait := summariesWait
	if l.Urgent {
		wait = coldSummariesWait
	}
	select {
	case <-fetched:
	case <-time.After(wait):
	}
	return names, nil
}
