package iceberg

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// Spark loads a table anew for each mention of it, so one statement may see it at several versions, and its commit says
// nothing of that. A node therefore notes each load by Java's client before it answers, as the name of an empty object.
// overwrites.go judges commits by those notes. A pinned load is not noted, since it is no new mention.

const (
	// notePeriod is how many epochs' notes share a prefix. That has the period's last epoch, so garbage
	// collection keeps them for as long as a commit can ask for them.
	notePeriod = 10
	// maxNotes bounds how many notes one commit reads.
	maxNotes = 20_000
	// notesOfAVersion is how many loads of one version a node notes in a period. No rule counts further.
	notesOfAVersion = 2
	// rememberedNotes bounds a node's memory of those.
	rememberedNotes = 4096

	loadNote, refusalNote = "load~%020d~%d~", "refusal~%x~%d"
)

var errTooManyLoads = errors.New("Spark has loaded the table too often to tell what this statement has read") //nolint:staticcheck // Spark is a name.

func fromJava(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("X-Client-Version"), "Apache Iceberg")
}

func notesPrefix(id table.ID, e table.Epoch) string {
	return fmt.Sprintf("%s%d-note-", table.IcebergPrefix(id), e-e%notePeriod+notePeriod)
}

// noteLoad notes that Java's client is about to be shown p.
func (s *Server) noteLoad(ctx context.Context, p *publication, now table.Epoch) error {
	key := notesPrefix(p.Table, now) + fmt.Sprintf(loadNote, p.Version, p.nextRow())
	noted, _ := s.noted.Get(key)
	if noted >= notesOfAVersion {
		return nil
	}
	s.puts.Reserve()
	if err := s.cfg.Store.Put(ctx, key+strings.ToLower(rand.Text()[:12]), nil); err != nil {
		return err
	}
	s.noted.Add(key, noted+1, 1)
	return nil
}

// noteRefusal notes that the caller has been told to run a statement again, which will then read this version or a later one.
func (s *Server) noteRefusal(ctx context.Context, t *table.Snapshot, version uint64) error {
	s.puts.Reserve()
	return s.cfg.Store.Put(ctx, notesPrefix(t.ID, t.Epoch)+fmt.Sprintf(refusalNote, table.Digest([]byte(callerOf(ctx).Name)), version), nil)
}

// notedLoad is what a load was shown.
type notedLoad struct {
	version uint64
	nextRow table.RowID
}

// notes are those of some epochs.
type notes struct {
	loads    []notedLoad
	refusals []uint64 // the caller's own
}

// readNotes returns at least those that were made from an epoch on, without the loads of versions before from.
func (s *Server) readNotes(ctx context.Context, t *table.Snapshot, since table.Epoch, from uint64) (all notes, _ error) {
	caller, seen := table.Digest([]byte(callerOf(ctx).Name)), 0
	since = max(since, table.Epoch(horizonAt(t.Epoch, viewEpochs+notePeriod)))
	for e := since - since%notePeriod; e <= t.Epoch; e += notePeriod {
		prefix := notesPrefix(t.ID, e)
		for o, err := range s.cfg.Store.List(ctx, prefix, prefix+fmt.Sprintf(loadNote, from, 0)[:len("load~")+20]) {
			if err != nil {
				return all, err
			} else if seen++; seen > maxNotes {
				return all, errTooManyLoads
			}
			var l notedLoad
			var whose uint64
			if _, err := fmt.Sscanf(o.Key[len(prefix):], loadNote, &l.version, &l.nextRow); err == nil {
				all.loads = append(all.loads, l)
			} else if _, err := fmt.Sscanf(o.Key[len(prefix):], refusalNote, &whose, &l.version); err == nil && whose == caller {
				all.refusals = append(all.refusals, l.version)
			}
		}
	}
	return all, nil
}

// rerunFrom returns the first version that a statement can have read, if it has read version and follows a refusal. Otherwise it is 0.
func (n *notes) rerunFrom(version uint64) (from uint64) {
	for _, refused := range n.refusals {
		if refused <= version {
			from = max(from, refused)
		}
	}
	return from
}
