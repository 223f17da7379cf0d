package packs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// A pack has no checksum as a whole, and a store may give wrong bytes without an error. But its index, each write and its part of
// the version log have checksums. This file finds a sound copy of each of those pieces, which may lie in different stores.

// replica is one store's answer to a request for a whole pack.
type replica struct {
	store store.Store
	body  []byte
	err   error
	flaws int // counts the pieces that are damaged in body
}

// isWithheld reports whether the store has found the pack damaged. It may still give other ranges of it.
func (r *replica) isWithheld() bool { return errors.Is(r.err, store.ErrDamaged) }

func (r *replica) hasAnswered() bool { return r.err == nil || isGone(r.err) }

// read returns what the store has in a range, which may be less or nothing. A negative length means up to the end.
func (r *replica) read(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if size := int64(len(r.body)); !r.isWithheld() {
		if length < 0 {
			length = size
		}
		return r.body[min(offset, size):min(offset+length, size)], nil
	}
	if length < 0 {
		for o, err := range r.store.List(ctx, path.Dir(key)+"/", "") {
			if err != nil {
				return nil, err
			} else if o.Key == key {
				length = o.Size - offset
			}
		}
	}
	b, err := store.GetRemains(ctx, r.store, key, offset, max(length, 0))
	if isGone(err) {
		return nil, nil
	}
	return b, err
}

// piece is some bytes of a pack that have passed their checksum.
type piece struct {
	offset int64
	bytes  []byte
	isLast bool
}

// inspection is what the replicas of one pack have between them.
type inspection struct {
	key      string
	replicas []replica
	pieces   []piece
	lost     []table.File // those of the needed writes that no replica has soundly
	unsound  bool         // some piece is missing, needed or not
	// unheard is the error of a store that may have what is missing.
	unheard error
}

// inspect checks a pack's index, the writes that it names, the needed ones, and the log.
func inspect(ctx context.Context, key string, needed []table.File, replicas []replica) *inspection {
	in := &inspection{key: key, replicas: slices.Clone(replicas)}
	for _, r := range replicas {
		if !r.hasAnswered() {
			in.unheard = r.err
		}
	}
	indexed, checked := in.findIndex(ctx), map[table.File]bool{}
	for i, f := range slices.Concat(needed, indexed) {
		if checked[f] || f.Object != key || f.Length == 0 {
			continue
		}
		checked[f] = true
		found := in.find(f.Offset, false, func(r *replica) ([]byte, bool, error) {
			b, err := r.read(ctx, key, f.Offset, f.Length)
			return b, table.Checksum(b) == f.Checksum, err
		})
		if !found && i < len(needed) {
			in.lost = append(in.lost, f)
		}
	}
	if offset, hasLog := table.LogOffset(key); hasLog {
		in.find(offset, true, func(r *replica) ([]byte, bool, error) {
			b, err := r.read(ctx, key, offset, -1)
			_, damage := table.ParseLog(b)
			return b, damage == nil, err
		})
	}
	return in
}

// findIndex returns the writes that the index names.
func (in *inspection) findIndex(ctx context.Context) (files []table.File) {
	if !table.HasTag(in.key) {
		return nil
	}
	in.find(0, false, func(r *replica) ([]byte, bool, error) {
		b, err := r.read(ctx, in.key, 0, int64(table.IndexHeaderBytes))
		if err == nil {
			b, err = r.read(ctx, in.key, 0, table.IndexLength(b))
		}
		convoys, damage := table.ParseIndex(in.key, b)
		if damage == nil && files == nil {
			for i := range convoys {
				files = append(files, commit.FilesOf(&convoys[i])...)
			}
		}
		return b, damage == nil, err
	})
	return files
}

// find checks one piece in every replica, and keeps it if any has it soundly.
func (in *inspection) find(offset int64, isLast bool, read func(*replica) (b []byte, sound bool, _ error)) (found bool) {
	for i := range in.replicas {
		r := &in.replicas[i]
		if worthAsking := r.isWithheld() && !found; r.err != nil && !worthAsking {
			continue
		}
		switch b, sound, err := read(r); {
		case err != nil:
			in.unheard = err
		case !sound:
			r.flaws++
		case !found:
			in.pieces, found = append(in.pieces, piece{offset, b, isLast}), true
		}
	}
	in.unsound = in.unsound || !found
	return found
}

// mended returns a body with every sound piece in its place. It changes no byte that has no checksum.
func (in *inspection) mended(body []byte) []byte {
	body = bytes.Clone(body)
	for _, p := range in.pieces {
		end := int(p.offset) + len(p.bytes)
		body = append(body, make([]byte, max(end-len(body), 0))...)
		if copy(body[p.offset:], p.bytes); p.isLast {
			body = body[:end]
		}
	}
	return body
}

// bodies returns the mended replicas that differ, the least damaged first. It is empty if nothing of the pack can be read.
func (in *inspection) bodies() (bodies [][]byte) {
	whole := slices.DeleteFunc(slices.Clone(in.replicas), func(r replica) bool { return r.err != nil })
	slices.SortStableFunc(whole, func(a, b replica) int {
		return cmp.Or(cmp.Compare(a.flaws, b.flaws), cmp.Compare(in.votesFor(b.body), in.votesFor(a.body)), cmp.Compare(len(b.body), len(a.body)))
	})
	if len(whole) == 0 && len(in.pieces) > 0 {
		whole = []replica{{}}
	}
	for _, r := range whole {
		if body := in.mended(r.body); !slices.ContainsFunc(bodies, func(b []byte) bool { return bytes.Equal(b, body) }) {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

func (in *inspection) votesFor(body []byte) (n int) {
	for _, r := range in.replicas {
		if r.err == nil && bytes.Equal(r.body, body) {
			n++
		}
	}
	return n
}
