package auth

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"strings"
	"sync"
	"time"
)

// Checking a signature costs hundreds of times what finding a stored token does, so a node remembers the JWTs that it has verified.
// There may be a million. They are kept without a pointer for each, which the garbage collector would have to follow,
// and the oldest go first, since those expire first. journal/r7-signing-in.md has the figures.

const (
	// proofDigits of a JWT's end are 330 bits of its signature, and fit in one block of SHA-256.
	proofDigits = 55
	// pageText is the size of a page's text.
	pageText = 8 << 10
	// rememberedCost is about the most that a JWT takes in a shard's index and in its page's list.
	rememberedCost = 128
	shards         = 64
)

var markSeed = maphash.MakeSeed()

// mark stands for a JWT. A SHA-256 of all of it would take ten times as long as a stored token's.
// So it is that of the signature's end, which only someone who has seen the JWT can match. A quick hash of the whole is mixed in
// to refuse a copy with other claims, which would not be read anyway.
type mark [2]uint64

func markOf(token string) mark {
	var end [proofDigits]byte
	copy(end[:], token[len(token)-proofDigits:])
	digest := sha256.Sum256(end[:])
	return mark{binary.LittleEndian.Uint64(digest[:]), binary.LittleEndian.Uint64(digest[8:]) ^ maphash.String(markSeed, token)}
}

// holder is what a JWT has of its own. Its rule has the rest of its grant.
type holder struct {
	names, value   string // as in grant
	expires        int64
	nameSize, rule uint16
}

// remembered is a holder whose texts are in a page.
type remembered struct {
	expires                                  int64
	page                                     uint32
	at, namesSize, valueSize, nameSize, rule uint16
}

type page struct {
	text    strings.Builder // which never moves or changes what it has
	marks   []mark
	expires int64 // the last of its JWTs
}

type shard struct {
	mu    sync.RWMutex
	index map[mark]remembered
	pages []*page // oldest first
	first uint32  // the number of pages[0]
	size  int64
}

// verified is safe for concurrent use.
type verified struct {
	shards [shards]shard
	room   int64 // of each shard
}

func newVerified(bytes int64) *verified { return &verified{room: bytes / shards} }

func (v *verified) get(m mark) (_ holder, known bool) {
	s := &v.shards[m[0]%shards]
	s.mu.RLock()
	defer s.mu.RUnlock()
	r, known := s.index[m]
	if !known {
		return holder{}, false
	}
	text := s.pages[r.page-s.first].text.String()[r.at:]
	return holder{names: text[:r.namesSize], value: text[r.namesSize:][:r.valueSize], expires: r.expires, nameSize: r.nameSize, rule: r.rule}, true
}

func (v *verified) put(m mark, h holder, now time.Time) {
	s := &v.shards[m[0]%shards]
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.index[m]; known {
		return
	} else if s.index == nil {
		s.index = map[mark]remembered{}
	}
	for len(s.pages) > 0 && (s.size >= v.room || s.pages[0].expires <= now.UnixMicro()) {
		s.dropOldest()
	}
	if len(s.pages) == 0 || s.pages[len(s.pages)-1].text.Len()+len(h.names)+len(h.value) > pageText {
		s.pages, s.size = append(s.pages, new(page)), s.size+pageText
		s.pages[len(s.pages)-1].text.Grow(pageText)
	}
	p := s.pages[len(s.pages)-1]
	s.index[m] = remembered{
		expires: h.expires, page: s.first + uint32(len(s.pages)-1),
		at: uint16(p.text.Len()), namesSize: uint16(len(h.names)), valueSize: uint16(len(h.value)), nameSize: h.nameSize, rule: h.rule,
	}
	p.text.WriteString(h.names)
	p.text.WriteString(h.value)
	p.marks, p.expires, s.size = append(p.marks, m), max(p.expires, h.expires), s.size+rememberedCost
}

func (s *shard) dropOldest() {
	for _, m := range s.pages[0].marks {
		delete(s.index, m)
	}
	s.size -= pageText + rememberedCost*int64(len(s.pages[0].marks))
	s.pages[0] = nil
	s.pages, s.first = s.pages[1:], s.first+1
}
