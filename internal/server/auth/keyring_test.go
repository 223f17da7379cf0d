package auth

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// fakeCatalog is a catalog that sends all of its tokens whenever any has changed.
type fakeCatalog struct {
	Catalog // It has no batches.

	mu       sync.Mutex
	records  map[string][]byte // by name
	revision int64
	revoked  map[int64]record // by revision
	reads    int
}

func (s *fakeCatalog) TokenChanges(_ context.Context, known catalog.TokenCursor) (catalog.TokenChanges, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reads++; known.Revision == s.revision {
		return catalog.TokenChanges{Cursor: known}, nil
	}
	return catalog.TokenChanges{Cursor: catalog.TokenCursor{Revision: s.revision}, Whole: true, Made: slices.Collect(maps.Values(s.records))}, nil
}

func (s *fakeCatalog) Tokens(context.Context) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, record := range s.records {
			if !yield(record, nil) {
				return
			}
		}
	}
}

func (s *fakeCatalog) readCount() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reads
}

func (s *fakeCatalog) PutToken(_ context.Context, asker, token catalog.TokenID, record []byte) (catalog.TokenOutcome, error) {
	return s.set(asker, token.Name, record), nil
}

func (s *fakeCatalog) RevokeToken(_ context.Context, asker catalog.TokenID, name string, only func(string) bool) (catalog.TokenOutcome, error) {
	s.mu.Lock()
	r, _ := decode(s.records[name])
	s.mu.Unlock()
	if r.SHA256 == "" || !only(r.SHA256) {
		return catalog.TokenNameRefused, nil
	}
	return s.set(asker, name, nil), nil
}

func (s *fakeCatalog) RevokedSinceStart(ctx context.Context, name string) (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for at := table.StartOf(ctx).Revision; at != 0 && at < s.revision; at++ {
		if r := s.revoked[at+1]; r.Name == name {
			return r.SHA256, nil
		}
	}
	return "", nil
}

func (s *fakeCatalog) set(asker catalog.TokenID, name string, value []byte) catalog.TokenOutcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !bytes.Contains(s.records[asker.Name], []byte(asker.Hash)):
		return catalog.TokenAskerRevoked
	case (s.records[name] == nil) == (value == nil):
		return catalog.TokenNameRefused
	case s.records == nil:
		s.records, s.revoked = map[string][]byte{}, map[int64]record{}
	}
	if value == nil {
		s.revoked[s.revision+1], _ = decode(s.records[name])
		delete(s.records, name)
	} else {
		s.records[name] = value
	}
	s.revision++
	return catalog.TokenChanged
}

// link is one node's way to the fakeCatalog.
type link struct {
	*fakeCatalog
	delay time.Duration
}

func (l *link) TokenChanges(ctx context.Context, known catalog.TokenCursor) (catalog.TokenChanges, error) {
	const patience = 4 * time.Second
	if time.Sleep(min(l.delay, patience)); l.delay > patience {
		return catalog.TokenChanges{}, table.ErrUnavailable
	}
	return l.fakeCatalog.TokenChanges(ctx, known)
}

func newKeyring(c Catalog) *Keyring { return NewKeyring("root", []byte("key"), c) }

func create(t *testing.T, k *Keyring, token Token) string {
	t.Helper()
	secret, err := k.Create(t.Context(), "root", &token)
	if err != nil {
		t.Fatal(err)
	}
	return secret
}

func TestATokensTablesAreKeptByTheirCanonicalNames(t *testing.T) {
	k := newKeyring(&fakeCatalog{})
	secret := create(t, k, Token{Name: "some", Right: Read, Tables: []string{"default.scans", "north.parcels"}})
	for name, may := range map[string]bool{"scans": true, "north.parcels": true, "north.scans": false, "parcels": false} {
		if err := k.Authorize(secret, Read, name); (err == nil) != may {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRightsAndTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeCatalog{}
		maker, other := newKeyring(s), newKeyring(s)
		covers := map[Right][]Right{Read: {Read}, Append: {Append}, Write: {Read, Append, Write}, Admin: {Read, Append, Write, Admin}}
		for has, covered := range covers {
			all := create(t, maker, Token{Name: "all-" + has.String(), Right: has})
			some := create(t, maker, Token{Name: "some-" + has.String(), Right: has, Tables: []string{"scans"}})
			if bytes.Contains(s.records["all-"+has.String()], []byte(strings.TrimPrefix(all, secretPrefix))) {
				t.Error("the catalog holds a secret")
			}
			for needs := range covers {
				enough := slices.Contains(covered, needs)
				for tbl, someMay := range map[string]bool{"scans": true, "": true, "scans2": false, AllTables: false} {
					for secret, may := range map[string]bool{all: enough, some: enough && someMay, "root": true} {
						if err := other.Authorize(secret, needs, tbl); may && err != nil || !may && !errors.Is(err, ErrForbidden) {
							t.Errorf("%s needed on %q by a token that may %s: %v", needs, tbl, has, err)
						}
					}
				}
			}
			for _, wrong := range []string{"", "Root", all[:len(all)-1], all[:len(all)-1] + "!", hexOf(hash(all))} {
				if err := other.Authorize(wrong, Read, ""); !errors.Is(err, ErrUnauthenticated) {
					t.Errorf("%q: %v", wrong, err)
				}
			}
		}
	})
}

func TestRevokedTokenEndsWithinMaxAgeEvenOnANodeThatIsCutOff(t *testing.T) {
	for delay, want := range map[time.Duration]error{time.Millisecond: ErrUnauthenticated, time.Hour: table.ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			s := &fakeCatalog{}
			way := &link{fakeCatalog: s}
			maker, other := newKeyring(s), newKeyring(way)
			secret := create(t, maker, Token{Name: "depot", Right: Write})
			if err := other.Authorize(secret, Write, "scans"); err != nil {
				t.Fatal(err)
			}
			way.delay = delay
			if err := maker.Revoke(t.Context(), "root", "depot"); err != nil {
				t.Fatal(err)
			}
			if err := maker.Authorize(secret, Write, "scans"); !errors.Is(err, ErrUnauthenticated) {
				t.Errorf("on the node that revoked it: %v", err)
			}
			time.Sleep(MaxAge + time.Millisecond)
			if err := other.Authorize(secret, Write, "scans"); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
			time.Sleep(MaxAge) // for the refresh to give up
		})
	}
}

func TestSteadyUseNeverWaitsAndStrangersCannotFloodTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeCatalog{}
		k := newKeyring(&link{s, 5 * time.Millisecond})
		secret, revoked := create(t, k, Token{Name: "depot", Right: Write}), create(t, k, Token{Name: "gone", Right: Write})
		if err := k.Revoke(t.Context(), "root", "gone"); err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); time.Sleep(time.Second) }()
		go k.Run(ctx)
		for i := range 1000 {
			if time.Sleep(20 * time.Millisecond); i == 500 {
				time.Sleep(time.Minute) // nor does the first use after a quiet time
			}
			before := time.Now()
			if err := k.Authorize(secret, Write, "scans"); err != nil || time.Since(before) > 0 {
				t.Fatalf("waited %v: %v", time.Since(before), err)
			}
		}
		flood := func(token func(i int) string) (reads int) {
			time.Sleep(time.Second)
			before := s.readCount()
			var strangers sync.WaitGroup
			for i := range 1000 {
				time.Sleep(time.Millisecond)
				strangers.Go(func() { k.Authorize(token(i), Read, "") })
			}
			strangers.Wait()
			return s.readCount() - before
		}
		if reads := flood(func(i int) string { return fmt.Sprintf("%s%052d", secretPrefix, i) }); reads > 2 {
			t.Errorf("in a second with 1000 made-up tokens there were %d reads", reads)
		}
		if reads := flood(func(int) string { return revoked }); reads > 12 {
			t.Errorf("in a second with 1000 uses of a revoked token there were %d reads", reads)
		}
	})
}

func TestTokensOutliveAChangeOfTheClustersSecret(t *testing.T) {
	s := &fakeCatalog{}
	secret := create(t, newKeyring(s), Token{Name: "depot", Right: Append})
	if err := NewKeyring("root", []byte("another key"), s).Authorize(secret, Append, "scans"); err != nil {
		t.Error(err)
	}
}

func TestABoundTokenReachesOnlyItsProducersNames(t *testing.T) {
	key := func(k string) table.Name { return table.Name{Kind: table.ByKey, Key: k} }
	seen := map[table.Name]bool{}
	for _, c := range []struct{ producer, key, shown string }{{"", "a:b:c", "a:b:c"}, {"a", "b:c", "a:b:c"}, {"a:b", "c", "a:b:c"}, {"b", "c", "b:c"}, {"", "c", "c"}} {
		name, err := Identity{Producer: c.producer}.Scope(key(c.key))
		if err != nil || seen[name] || name.String() != c.shown {
			t.Errorf("%+v became %q, %v", c, name.Key, err)
		}
		seen[name] = true
	}
	for name, want := range map[table.Name]error{
		{}: nil, {Kind: table.ByProducer, Key: "a", Sequence: 1}: nil, {Kind: table.ByProducer, Key: "b", Sequence: 1}: ErrForbidden,
	} {
		if got, err := (Identity{Producer: "a"}).Scope(name); !errors.Is(err, want) || err == nil && got != name {
			t.Errorf("%v became %v, %v", name, got, err)
		}
	}
}

func TestTheCopyIsSmallAndBounded(t *testing.T) {
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	s := &fakeCatalog{records: map[string][]byte{}, revision: 1}
	for i := range 100_000 {
		s.records[fmt.Sprint(i)] = fmt.Appendf(nil, `{"name":"depot-%d","right":"append","tables":["scans"],"producer":"depot-%[1]d","sha256":"%064[1]x"}`, i)
	}
	before, k := heap(), newKeyring(s)
	if err := k.load(t.Context(), time.Now()); err != nil {
		t.Fatal(err)
	}
	held := heap() - before
	if t.Logf("100,000 tokens take %.1f MiB", float64(held)/(1<<20)); held > int64(k.size) || k.size > maxCopySize/2 {
		t.Errorf("they take %d bytes, and count as %d", held, k.size)
	}
	k.size = maxCopySize
	if _, err := k.Create(t.Context(), "root", &Token{Name: "more", Right: Read}); !errors.Is(err, table.ErrInvalid) {
		t.Errorf("with no room left: %v", err)
	}
}

func TestARevokedAdminChangesNoTokenEvenWhereItIsStillAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeCatalog{}
		maker, other := newKeyring(s), newKeyring(s)
		secret := create(t, maker, Token{Name: "leaver", Right: Admin})
		if _, err := other.Create(t.Context(), secret, &Token{Name: "depot", Right: Write}); err != nil {
			t.Fatal(err)
		}
		if err := maker.Revoke(t.Context(), "root", "leaver"); err != nil {
			t.Fatal(err)
		}
		if err := other.Authorize(secret, Admin, ""); err != nil {
			t.Fatalf("the other node's copy should still be the old one: %v", err)
		}
		if _, err := other.Create(t.Context(), secret, &Token{Name: "heir", Right: Admin}); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("making a token: %v", err)
		}
		if err := other.Revoke(t.Context(), secret, "depot"); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("revoking a token: %v", err)
		}
	})
}

// Rejects name their sender's token, and could otherwise be made to blame the operator's.
func TestNoTokenCanTakeTheNameOfTheFirst(t *testing.T) {
	_, err := newKeyring(&fakeCatalog{}).Create(t.Context(), "root", &Token{Name: FirstTokenName, Right: Read})
	if !errors.Is(err, table.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

func TestAnExpiredTokenIsAsIfRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeCatalog{}
		maker, other := newKeyring(s), newKeyring(s)
		expires := time.Now().Add(time.Hour)
		secret := create(t, maker, Token{Name: "depot", Right: Admin, Expires: expires})
		time.Sleep(time.Hour - time.Second)
		if id, err := other.Identify(secret); err != nil || !id.Expires.Equal(expires) {
			t.Fatalf("just before its time: %v, %v", id, err)
		}
		time.Sleep(time.Until(expires))
		if err := other.Authorize(secret, Read, ""); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("at its time: %v", err)
		}
		if _, err := other.Create(t.Context(), secret, &Token{Name: "heir", Right: Admin}); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("making a token: %v", err)
		}
		for token := range other.List(t.Context()) {
			t.Errorf("%v is listed", token)
		}
		if err := other.Revoke(t.Context(), "root", "depot"); !errors.Is(err, ErrNoSuchToken) {
			t.Errorf("revoking it: %v", err)
		}
		if _, err := other.Create(t.Context(), "root", &Token{Name: "late", Right: Read, Expires: expires}); !errors.Is(err, table.ErrInvalid) {
			t.Errorf("making one that has expired: %v", err)
		}
		create(t, newKeyring(s), Token{Name: "depot", Right: Read})
		if _, err := other.Create(t.Context(), "root", &Token{Name: "depot", Right: Read}); !errors.Is(err, ErrTokenExists) {
			t.Errorf("taking the name of its successor: %v", err)
		}
	})
}

func TestTheSweepTakesOnlyExpiredTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeCatalog{}
		maker, sweeper := newKeyring(s), newKeyring(s)
		for name, life := range map[string]time.Duration{"short": time.Second, "renewed": time.Second, "long": 290 * 365 * 24 * time.Hour} {
			create(t, maker, Token{Name: name, Right: Read, Expires: time.Now().Add(life)})
		}
		create(t, sweeper, Token{Name: "endless", Right: Read})
		time.Sleep(time.Second)
		create(t, maker, Token{Name: "renewed", Right: Read}) // which the sweeper's copy does not show
		ctx, stop := context.WithTimeout(t.Context(), 2*sweepEvery)
		defer stop()
		sweeper.Sweep(ctx, func() bool { return true })
		if left := slices.Sorted(maps.Keys(s.records)); !slices.Equal(left, []string{"endless", "long", "renewed"}) {
			t.Errorf("the catalog has %v", left)
		}
	})
}

func TestAClockThatRunsAheadDestroysNoTokenAndStillRevokes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &fakeCatalog{}
		ahead, others := newKeyring(s), time.Now()
		ahead.SlowestClock = func(context.Context) time.Time { return others }
		for _, name := range []string{"depot", "stolen"} {
			create(t, ahead, Token{Name: name, Right: Read, Expires: others.Add(time.Hour)})
		}
		time.Sleep(2 * time.Hour)
		if _, err := ahead.Create(t.Context(), "root", &Token{Name: "depot", Right: Read}); !errors.Is(err, ErrTokenExists) {
			t.Errorf("taking a name that is still in use: %v", err)
		}
		_ = ahead.Revoke(t.Context(), "root", "stolen") // It may say that there is none.
		ctx, stop := context.WithTimeout(t.Context(), 2*sweepEvery)
		defer stop()
		ahead.Sweep(ctx, func() bool { return true })
		if left := slices.Sorted(maps.Keys(s.records)); !slices.Equal(left, []string{"depot"}) {
			t.Errorf("the catalog has %v", left)
		}
		others = time.Now()
		create(t, ahead, Token{Name: "depot", Right: Read})
	})
}

func TestARevocationThatCannotBeNotedIsInForceButNotAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeyring(&fakeCatalog{})
		k.NoteRevocation = func(string) error { return errors.New("the store is down") }
		secret := create(t, k, Token{Name: "depot", Right: Read})
		if err := k.Revoke(t.Context(), "root", "depot"); !errors.Is(err, ErrNotNoted) {
			t.Errorf("revoking it: %v", err)
		}
		if err := k.Authorize(secret, Read, ""); !errors.Is(err, ErrUnauthenticated) {
			t.Errorf("using it: %v", err)
		}
	})
}
