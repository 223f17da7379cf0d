package history

import "hash/maphash"

// landing is one write that was tried, and the version that the history has it in, if any.
type landing struct {
	version     uint64
	write       int32
	first, last int32 // its attempts, in landings.links
}

// landings finds one table's writes by their keys. It keeps no key and no pointer, since a table may have tens of millions.
type landings struct {
	keyOf  func(write int32) string
	source []Attempt
	all    []landing
	links  []attemptLink
	byHash map[uint64]int32 // in all. A key whose hash is taken has the next one that is free.
}

type attemptLink struct {
	attempt int32 // in source
	next    int32 // the same write's, in links; 0 for none
}

var keySeed = maphash.MakeSeed()

// newLandings takes the attempts with these indexes in source.
func newLandings(keyOf func(int32) string, source []Attempt, indexes []int32) *landings {
	n := len(indexes)
	s := &landings{keyOf: keyOf, source: source, all: make([]landing, 0, n), links: make([]attemptLink, 0, n), byHash: make(map[uint64]int32, n)}
	for _, i := range indexes {
		s.link(i)
	}
	return s
}

// add takes one more attempt. It may be used only if there was no source.
func (s *landings) add(a Attempt) {
	s.source = append(s.source, a)
	s.link(int32(len(s.source) - 1))
}

func (s *landings) link(attempt int32) {
	write, link := s.source[attempt].Write, int32(len(s.links))
	s.links = append(s.links, attemptLink{attempt: attempt})
	if l, hash := s.search(s.keyOf(write)); l != nil {
		s.links[l.last].next, l.last = link, link
	} else {
		s.byHash[hash] = int32(len(s.all))
		s.all = append(s.all, landing{write: write, first: link, last: link})
	}
}

// search returns the write with a key, or else the hash under which it belongs.
func (s *landings) search(key string) (*landing, uint64) {
	for hash := maphash.String(keySeed, key); ; hash++ {
		if i, taken := s.byHash[hash]; !taken {
			return nil, hash
		} else if s.keyOf(s.all[i].write) == key {
			return &s.all[i], hash
		}
	}
}

// find returns nil for the key of a write that was not tried.
func (s *landings) find(key string) *landing {
	l, _ := s.search(key)
	return l
}

// appendAttempts appends a write's attempts, in the order in which they were added.
func (s *landings) appendAttempts(to []Attempt, l *landing) []Attempt {
	for link := l.first; ; link = s.links[link].next {
		if to = append(to, s.source[s.links[link].attempt]); link == l.last {
			return to
		}
	}
}
