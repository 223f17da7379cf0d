package iceberg

import (
	"context"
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
	// rememberedNotes bounds a node's memory of the notes that it has made.
	rememberedNotes = 4096

	// The others sort after the loads, so that a listing can pass over the oldest of those.
	loadNote, refusalNote, sessionNote = "load~%020d~%020d~", "refusal~%x~%d~%x", "session~%x~%x"
)

var errTooManyLoads = errors.New("Spark has loaded the table too often to tell what this statement has read") //nolint:staticcheck // Spark is a name.

func fromJava(r *http.Request) bool {
	return strings.HasPrefix(r.Header.Get("X-Client-Version"), "Apache Iceberg")
}

func notesPrefix(id table.ID, e table.Epoch) string {
	return fmt.Sprintf("%s%d-note-", table.IcebergPrefix(id), e-e%notePeriod+notePeriod)
}

// note puts an empty object.
func (s *Server) note(ctx context.Context, key string) error { return s.putOnce(ctx, key, nil) }

// putOnce puts an object, unless this node has lately put the same.
func (s *Server) putOnce(ctx context.Context, key string, body []byte) error {
	if _, noted := s.noted.Get(key); noted {
		return nil
	}
	s.puts.Reserve()
	if err := s.cfg.Store.Put(ctx, key, body); err != nil {
		return err
	}
	s.noted.Add(key, struct{}{}, 1)
	return nil
}

// noteLoad notes that Java's client is about to be shown p.
func (s *Server) noteLoad(r *http.Request, p *publication, now table.Epoch) error {
	return s.note(r.Context(), notesPrefix(p.Table, now)+fmt.Sprintf(loadNote, p.Version, p.nextRow()))
}

// noteRefusal notes that the caller has been told to run a statement again, which will then read this version or a later one.
func (y *try) noteRefusal(ctx context.Context, t *table.Snapshot, version uint64) error {
	pin, _ := pinOf(y.request, t)
	return y.note(ctx, notesPrefix(t.ID, t.Epoch)+fmt.Sprintf(refusalNote, table.Digest([]byte(callerOf(ctx).Name)), version, pin.id))
}

// session tells one Spark application from another that has the same token.
func (y *try) session(ctx context.Context) uint64 {
	return table.Digest(fmt.Appendf(nil, "%q %q", callerOf(ctx).Name, y.last().Summary["app-id"]))
}

// noteSession notes which session's commit has a name.
func (y *try) noteSession(ctx context.Context, t *table.Snapshot, name table.Name) error {
	return y.note(ctx, notesPrefix(t.ID, t.Epoch)+fmt.Sprintf(sessionNote, y.session(ctx), commitDigest(name)))
}

// commitDigest is the same for a commit's name and for those of its parts.
func commitDigest(n table.Name) uint64 {
	if n.Kind != table.ByPart {
		n = n.Part(0)
	}
	return table.Digest([]byte(n.Key))
}

// notedLoad is what a load was shown.
type notedLoad struct {
	version uint64
	nextRow table.RowID
}

// notes are those of some epochs.
type notes struct {
	loads []notedLoad
	// A refusal of the caller's token says nothing of a table that another of its sessions has loaded. One of the request's pin does.
	ofToken, ofPin refusals
	own            map[uint64]bool // the commitDigest of each of this session's commits
}

// refusals has the head of each commit that was refused.
type refusals []uint64

// readNotes returns at least those that were made from an epoch on, without the loads of versions before from.
func (y *try) readNotes(ctx context.Context, t *table.Snapshot, since table.Epoch, from uint64) (all notes, _ error) {
	caller, session, seen := table.Digest([]byte(callerOf(ctx).Name)), y.session(ctx), 0
	all.own = map[uint64]bool{}
	pin, _ := pinOf(y.request, t)
	since = max(since, table.Epoch(horizonAt(t.Epoch, viewEpochs+notePeriod)))
	for e := since - since%notePeriod; e <= t.Epoch; e += notePeriod {
		prefix := notesPrefix(t.ID, e)
		for o, err := range y.cfg.Store.List(ctx, prefix, prefix+fmt.Sprintf(loadNote, from, 0)) {
			if err != nil {
				return all, err
			} else if seen++; seen > maxNotes {
				return all, errTooManyLoads
			}
			var l notedLoad
			var whose, pinID, commit uint64
			if _, err := fmt.Sscanf(o.Key[len(prefix):], loadNote, &l.version, &l.nextRow); err == nil {
				all.loads = append(all.loads, l)
			} else if _, err := fmt.Sscanf(o.Key[len(prefix):], refusalNote, &whose, &l.version, &pinID); err == nil && whose == caller {
				if all.ofToken = append(all.ofToken, l.version); pinID == pin.id {
					all.ofPin = append(all.ofPin, l.version)
				}
			} else if _, err := fmt.Sscanf(o.Key[len(prefix):], sessionNote, &whose, &commit); err == nil && whose == session {
				all.own[commit] = true
			}
		}
	}
	return all, nil
}

// isOthers reports whether a write's name is not known to be that of one of the session's commits.
func (n *notes) isOthers(name table.Name) bool { return !isCommit(name) || !n.own[commitDigest(name)] }

// rerunFrom returns the first version that a statement can have read, if it has read version and follows a refusal. Otherwise it is 0.
func (all refusals) rerunFrom(version uint64) (from uint64) {
	for _, refused := range all {
		if refused <= version {
			from = max(from, refused)
		}
	}
	return from
}

// earliestLoad returns the first version, up to one that a statement has read, that it may have been shown too.
func (n *notes) earliestLoad(version uint64) uint64 {
	rerunFrom := n.ofToken.rerunFrom(version)
	for _, l := range n.loads {
		if l.version >= rerunFrom {
			version = min(version, l.version)
		}
	}
	return version
}
