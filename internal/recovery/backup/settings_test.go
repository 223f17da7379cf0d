package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

var settingsKey = settingslog.Key("the cluster's")

// newLogging returns a site whose catalog is at the newest format, and whose store has a first snapshot.
func newLogging(t *testing.T, c *catalog.Client) *site {
	s := newSite(t, c)
	s.write(1)
	s.checkpoint(0)
	s.restore(s.backup(), false)
	must(t, s.settings(settingsKey).Tend(t.Context()))
	return s
}

func (s *site) settings(key settingslog.Key) *settingslog.Log {
	return settingslog.New(s.t.Context(), settingslog.Config{
		Catalog: s.catalog, Store: s.store, Key: key, AwaitStamp: func(context.Context) error { return nil }, Log: slog.Default(),
	})
}

// logged acknowledges the changes so far, and returns the objects that this adds.
func (s *site) logged(key settingslog.Key) []string {
	before := s.keys(settingslog.Prefix)
	must(s.t, s.settings(key).Await(s.t.Context()))
	return slices.DeleteFunc(s.keys(settingslog.Prefix), func(key string) bool { return slices.Contains(before, key) })
}

// makeToken takes the record's first word for its name.
func (s *site) makeToken(record string) {
	id := catalog.TokenID{Name: strings.Fields(record)[0], Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(record)))}
	if outcome, err := s.catalog.PutToken(s.t.Context(), catalog.TokenID{}, id, []byte(record)); err != nil || outcome != catalog.TokenChanged {
		s.t.Error(outcome, err)
	}
}

func (s *site) revoke(name string) {
	if outcome, err := s.catalog.RevokeToken(s.t.Context(), catalog.TokenID{}, name, nil); err != nil || outcome != catalog.TokenChanged {
		s.t.Error(outcome, err)
	}
}

func (s *site) setNamespace(name string, properties map[string]string) {
	must(s.t, s.catalog.ChangeNamespace(s.t.Context(), name, func(map[string]string) (map[string]string, error) { return properties, nil }))
}

func (s *site) hasTokens(want ...string) {
	s.t.Helper()
	if got := slices.Sorted(slices.Values(s.tokens())); !slices.Equal(got, want) {
		s.t.Errorf("the tokens are %q, not %q", got, want)
	}
}

func TestALostCatalogCostsNoTokenAndNoNamespace(t *testing.T) {
	c := openCatalog(t)
	for _, how := range []string{"parts", "parts and a backup", "a snapshot", "a snapshot and a backup"} {
		t.Run(how, func(t *testing.T) {
			s := newLogging(t, c)
			s.makeToken("reused 1")
			s.makeToken("revoked")
			s.setNamespace("dropped", map[string]string{})
			b := s.take()
			b.Traces = append(b.Traces, "namespace/dropped") // as if it had had a table
			s.revoke("revoked")
			s.revoke("reused")
			s.makeToken("reused 2")
			s.makeToken("depot")
			s.setNamespace("dropped", nil)
			s.setNamespace("empty", map[string]string{"owner": "ann"})
			if parts := s.logged(settingsKey); strings.Contains(how, "snapshot") {
				s.lose(parts[0]) // which a node makes up for
				must(t, s.settings(settingsKey).Tend(t.Context()))
				if left := s.keys(settingslog.Prefix); len(left) != 2 {
					t.Errorf("the log is %q", left)
				}
			}
			if !strings.Contains(how, "backup") {
				b = beforeTheTable
			}
			s.loseCatalog()
			for range 2 {
				if report := s.restore(b, false); b != beforeTheTable && !slices.Equal(report.Revoked, []string{"reused", "revoked"}) {
					t.Errorf("it calls %q revoked", report.Revoked)
				}
				s.hasTokens("depot", "reused 2")
				names, err := c.Namespaces(t.Context())
				properties, _ := c.Namespace(t.Context(), "empty")
				if must(t, err); !slices.Equal(names, []string{"default", "empty"}) || properties["owner"] != "ann" {
					t.Errorf("the namespaces are %q, and the new one has %v", names, properties)
				}
			}
			// The log goes on from there, even before the next snapshot.
			s.revoke("depot")
			s.logged(settingsKey)
			s.loseCatalog()
			s.restore(b, false)
			s.hasTokens("reused 2")
		})
	}
}

func TestWhoeverCanWriteToTheStoreCannotMakeAToken(t *testing.T) {
	s := newLogging(t, openCatalog(t))
	s.makeToken("stolen")
	made := s.logged(settingsKey)
	s.makeToken("depot")
	s.revoke("stolen")
	s.logged(settingsKey)
	s.makeToken("forged")
	forged := s.logged(settingslog.Key("a guess"))
	replayed, err := s.store.Get(t.Context(), made[0], 0, -1)
	must(t, errors.Join(err, s.store.Put(t.Context(), forged[0], replayed)))
	for range 2 {
		s.loseCatalog()
		s.refuses(nil, "is not signed")
		s.restore(beforeTheTable, true)
		s.hasTokens("depot")
		s.lose(forged[0])
	}
}

func TestAGapInTheSettingsLogRevivesNoToken(t *testing.T) {
	s := newLogging(t, openCatalog(t))
	s.makeToken("stolen")
	s.makeToken("depot")
	s.logged(settingsKey)
	early := s.take()
	s.revoke("stolen")
	revocation, late := s.logged(settingsKey), s.take()
	late, err := Parse(late.Marshal())
	must(t, err)
	s.makeToken("new")
	last := s.logged(settingsKey)
	restore := func(b *Backup, loses bool, want ...string) {
		t.Helper()
		if s.loseCatalog(); loses {
			s.refuses(b, "has a gap")
		}
		s.restore(b, loses)
		s.hasTokens(want...)
	}
	must(t, s.store.Put(t.Context(), revocation[0], []byte(strings.Repeat("rot", 50))))
	restore(early, false, "depot", "new")
	s.lose(revocation...)
	restore(late, false, "depot", "new")
	restore(early, true, "new")
	must(t, errors.Join(s.store.Put(t.Context(), last[0], nil), s.store.Put(t.Context(), last[1], nil)))
	restore(late, true)
}

func TestTokensOutliveAChangeOfTheSecretAndALostCatalog(t *testing.T) {
	s, former := newLogging(t, openCatalog(t)), settingslog.Key("former")
	s.makeToken("saved")
	s.makeToken("revoked")
	b := s.take()
	s.makeToken("depot")
	s.revoke("revoked")
	must(t, s.settings(former).Tend(t.Context()))

	s.loseCatalog()
	s.refuses(b, "--previous-secret-file")
	s.restore(b, true)
	s.hasTokens("saved")

	s.loseCatalog()
	_, err := Restore(t.Context(), s.catalog, s.store, beforeTheTable, Options{SettingsKeys: []settingslog.Key{former, settingsKey}})
	must(t, err)
	must(t, s.settings(settingsKey).Tend(t.Context()))
	s.loseCatalog()
	s.restore(beforeTheTable, false)
	s.hasTokens("depot", "saved")
}

func TestNodesLogSettingsAndTakeSnapshotsSideBySide(t *testing.T) {
	s := newLogging(t, openCatalog(t))
	var nodes sync.WaitGroup
	var want []string
	for node := range 4 {
		name, log := fmt.Sprint("depot-", node), s.settings(settingsKey)
		want = append(want, name+" last")
		nodes.Go(func() {
			for i := range 40 { // more than one part holds
				s.makeToken(fmt.Sprint(name, " ", i))
				if s.revoke(name); i%20 == 19 && log.Await(t.Context()) != nil {
					t.Error("it is not logged")
				}
			}
			s.makeToken(name + " last")
			if err := log.Await(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	for range 3 {
		time.Sleep(30 * time.Millisecond)
		s.lose(s.keys(settingslog.Prefix)...)
		must(t, s.settings(settingsKey).Tend(t.Context()))
	}
	nodes.Wait()
	s.loseCatalog()
	s.restore(beforeTheTable, false)
	s.hasTokens(want...)
}

type fullStore struct{ store.Store }

func (fullStore) Put(context.Context, string, []byte) error { return store.ErrFull }

func TestACreationOnAFullStoreIsAcknowledgedOnlyOnceItWouldBeRestored(t *testing.T) {
	r, ctx := newRunning(t, openCatalog(t)), t.Context()
	b := r.take()
	_, err := r.catalog.CreateRoot(ctx, table.NewRoot("empty", r.snap.Root.Schema))
	must(t, err)
	full := Notes{Catalog: r.catalog, Store: fullStore{r.store}}
	if err := full.Created(ctx, "empty"); !errors.Is(err, store.ErrFull) {
		t.Errorf("got %v", err)
	}
	must(t, Notes{Catalog: r.catalog, Store: r.store}.Created(ctx, "empty"))
	must(t, full.Created(ctx, "empty"))
	r.crash()
	if report := r.restore(b, true); len(report.LeftOut) > 0 || len(report.Tables) != 2 {
		t.Errorf("restored %+v", report)
	}
}

var manyTokens = flag.Int("tokens", 10_000, "how many TestManyTokensOutliveTheCatalog makes")

func TestManyTokensOutliveTheCatalog(t *testing.T) {
	s := newSite(t, openCatalog(t))
	s.write(1)
	s.checkpoint(0)
	b := s.backup()
	b.Settings = map[string][]byte{}
	for i := range *manyTokens {
		name := fmt.Sprint("depot-", i)
		hash, place := fmt.Sprintf("%x", sha256.Sum256([]byte(name))), fmt.Sprintf("%010d/%016d/%s", i/256, i, name)
		b.Settings["token/name/"+name] = []byte(hash + place)
		b.Settings["token/record/"+place] = fmt.Appendf(nil, `{"name":%q,"right":"append","producer":%[1]q,"created":"2027-01-08T09:00:00Z","made_by":"first","sha256":%q}`, name, hash)
	}
	s.restore(b, false)
	began := time.Now()
	must(t, s.settings(settingsKey).Tend(t.Context()))
	snapshot, err := s.store.Get(t.Context(), s.keys(settingslog.Prefix)[0], 0, -1)
	must(t, err)
	t.Logf("a snapshot of %d bytes took %v", len(snapshot), time.Since(began))
	s.catalog = openCatalog(t)
	began = time.Now()
	s.restore(beforeTheTable, false)
	t.Logf("the restore took %v", time.Since(began))
	if got := len(s.tokens()); got != *manyTokens {
		t.Errorf("%d tokens are restored", got)
	}
}

func TestALostEndOfTheSettingsLogRevivesNoToken(t *testing.T) {
	c := openCatalog(t)
	for name, lost := range map[string]func(s *site, last []string) []string{
		"its last part":           func(_ *site, last []string) []string { return last },
		"all of it":               func(s *site, _ []string) []string { return s.keys(settingslog.Prefix) },
		"the note of its end too": func(s *site, _ []string) []string { return s.keys("settings") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLogging(t, c)
			s.makeToken("stolen")
			s.makeToken("depot")
			s.logged(settingsKey)
			early := s.take()
			s.revoke("stolen")
			last, late := s.logged(settingsKey), s.take()
			must(t, rollback.Leave(t.Context(), s.store, rollback.Marker{Cluster: late.Cluster, Position: late.Position}))
			s.lose(lost(s, last)...)
			s.loseCatalog()
			s.refuses(early, "has a gap")
			s.restore(late, false)
			s.hasTokens("depot")
			s.loseCatalog()
			s.restore(early, true)
			s.hasTokens()
		})
	}
}

func TestTheProducersKeyOutlivesAChangeOfTheSecretAndALostCatalog(t *testing.T) {
	s := newLogging(t, openCatalog(t))
	for _, derived := range []string{"first", "second"} {
		if key, err := s.catalog.ProducerKey(t.Context(), []byte(derived)); string(key) != "first" {
			t.Fatalf("the key is %q: %v", key, err)
		}
		for _, secret := range []settingslog.Key{[]byte(derived), settingsKey} {
			must(t, s.settings(secret).Tend(t.Context()))
		}
		s.loseCatalog()
		s.restore(beforeTheTable, false)
	}
}
