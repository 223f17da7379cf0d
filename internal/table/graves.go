package table

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
)

// A table with newest_by must remember that a key was removed, or an older row that comes late would bring it back.
// But the key may be personal data, which erasure must take. So what stays is a grave: a digest of the key, with the removal's newest_by.

// Rank is a value of newest_by, as a number that sorts in the same order.
type Rank uint64

// Graves is a run of graves in its stored form: the secret of their digests or its salt (graves_key.go), and then the graves in ascending order.
// Each is a digest, a Rank, and a version by which the key had been removed.
type Graves []byte

// GraveSecret is random, so that digests can't be matched between tables, or against a list made beforehand.
type GraveSecret [16]byte

const (
	secretSize, digestSize = len(GraveSecret{}), 16
	graveSize              = digestSize + 8 + 8
)

// Grave is one in its stored form.
type Grave [graveSize]byte

// NewGraveSecret draws one.
func NewGraveSecret() (secret GraveSecret) {
	_, _ = rand.Read(secret[:]) // It never fails.
	return secret
}

// Grave returns that of a key.
func (secret GraveSecret) Grave(key []byte, rank Rank, version uint64) (g Grave) {
	sum := sha256.Sum256(append(append(make([]byte, 0, 128), secret[:]...), key...))
	copy(g[:digestSize], sum[:])
	binary.BigEndian.PutUint64(g[digestSize:], uint64(rank))
	binary.BigEndian.PutUint64(g[digestSize+8:], version)
	return g
}

func (g *Grave) digest() []byte  { return g[:digestSize] }
func (g *Grave) rank() Rank      { return Rank(binary.BigEndian.Uint64(g[digestSize:])) }
func (g *Grave) version() uint64 { return binary.BigEndian.Uint64(g[digestSize+8:]) }

// Run sorts graves that were made with this secret. It returns nil if there are none.
func (secret GraveSecret) Run(graves []Grave) Graves {
	if len(graves) == 0 {
		return nil
	}
	slices.SortFunc(graves, func(a, b Grave) int { return bytes.Compare(a[:], b[:]) })
	run := append(make(Graves, 0, secretSize+len(graves)*graveSize), secret[:]...)
	for i := range graves {
		run = append(run, graves[i][:]...)
	}
	return run
}

// Len returns how many graves the run has.
func (run Graves) Len() int { return max(len(run)-secretSize, 0) / graveSize }

// Secret is for a run that has graves.
func (run Graves) Secret() GraveSecret { return GraveSecret(run) }

func (run Graves) at(i int) *Grave { return (*Grave)(run[secretSize+i*graveSize:]) }

// Floor returns the greatest rank with which a key had been removed by a version, or 0.
// sought is the key's Grave under the run's secret, with a rank and a version of 0.
func (run Graves) Floor(sought *Grave, version uint64) (floor Rank) {
	for i := run.search(sought); i < run.Len() && bytes.Equal(run.at(i).digest(), sought.digest()); i++ {
		if run.at(i).version() <= version {
			floor = max(floor, run.at(i).rank())
		}
	}
	return floor
}

// search returns the position of the first grave that is not below g.
func (run Graves) search(g *Grave) int {
	return sort.Search(run.Len(), func(i int) bool { return bytes.Compare(run.at(i)[:], g[:]) >= 0 })
}

// Merge returns the graves of two runs that have the same secret. No version below oldest can be read any more,
// so it leaves out a grave if its key had a higher one by then.
func (run Graves) Merge(other Graves, oldest uint64) Graves {
	merged := append(make(Graves, 0, len(run)+len(other)), run[:secretSize]...)
	for i, j := 0, 0; i < run.Len() || j < other.Len(); i++ {
		if otherIsNext := i == run.Len() || j < other.Len() && bytes.Compare(other.at(j)[:], run.at(i)[:]) < 0; otherIsNext {
			run, other, i, j = other, run, j, i
		}
		next := run.at(i)
		for next.version() <= oldest && merged.Len() > 0 && bytes.Equal(merged.at(merged.Len()-1).digest(), next.digest()) {
			merged = merged[:len(merged)-graveSize]
		}
		merged = append(merged, next[:]...)
	}
	return merged
}
