package packs_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// inUse is a cluster whose tails need some packs. Each lies in exactly two of the disks.
type inUse struct {
	t      *testing.T
	config packs.Config
	fronts [packs.Zones]front
	disks  [packs.Zones]string
	needed map[string]bool
}

func startInUse(t *testing.T) *inUse {
	c, memory := &inUse{t: t, needed: map[string]bool{}}, new(memoryCatalog)
	c.config = packs.Config{
		Main: &store.Memory{}, Catalog: memory, Log: slog.New(slog.DiscardHandler),
		Open:   func(url string) (*store.S3, error) { return objectstest.Client(t, url, objectstest.Keys), nil },
		Needed: func(context.Context) (map[string][]table.File, error) { return c.files(), nil },
	}
	for i := range c.fronts {
		c.empty(i)
		c.config.URLs = append(c.config.URLs, c.address(i))
	}
	list, err := packs.New(c.config).Propose(t.Context())
	check(t, err)
	memory.state = catalog.State{Cluster: "ours", PackStores: string(list)}
	c.admit()
	memory.state.Joined = true
	for i := range packs.Zones {
		c.needed[key(i)] = true
		check(t, errors.Join(c.disk(i).Put(t.Context(), key(i), nil), c.disk((i+1)%packs.Zones).Put(t.Context(), key(i), nil)))
	}
	return c
}

// files gives each needed pack one file, and adds some more.
func (c *inUse) files(more ...table.File) map[string][]table.File {
	files := map[string][]table.File{}
	for key := range c.needed {
		files[key] = []table.File{{Object: key, Length: 1}}
	}
	for _, f := range more {
		files[f.Object] = append(files[f.Object], f)
	}
	return files
}

// address returns a new one for a store.
func (c *inUse) address(i int) string {
	server := httptest.NewServer(&c.fronts[i])
	c.t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	return server.URL
}

func (c *inUse) disk(i int) *store.S3 { return objectstest.Client(c.t, c.disks[i], objectstest.Keys) }

func (c *inUse) empty(i int) {
	c.disks[i] = objectstest.Start(c.t)
	c.fronts[i].lead(c.disks[i])
}

// admit starts a node.
func (c *inUse) admit() *packs.Stores {
	c.t.Helper()
	s := packs.New(c.config)
	state, _ := c.config.Catalog.State(c.t.Context())
	check(c.t, s.Admit(c.t.Context(), state))
	return s
}

func (c *inUse) run(s *packs.Stores) {
	stopped := make(chan struct{})
	c.t.Cleanup(func() { <-stopped })
	go func() {
		defer close(stopped)
		s.Run(c.t.Context(), packs.Node{
			Keeps:            func() bool { return true },
			AwaitCheckpoints: func(context.Context, table.Epoch) error { return errors.New("not yet") },
		})
	}()
}

func (c *inUse) awaitTwoCopies(s *packs.Stores, also ...string) {
	c.t.Helper()
	cluster.Eventually(c.t, 20*time.Second, func() error {
		for _, key := range slices.AppendSeq(also, maps.Keys(c.needed)) {
			copies := 0
			for i := range c.disks {
				if _, err := c.disk(i).Get(c.t.Context(), key, 0, -1); err == nil {
					copies++
				}
			}
			if copies < packs.Copies || s.Away() != nil {
				return fmt.Errorf("%s has %d copies, and %v are away", key, copies, s.Away())
			}
		}
		return nil
	})
}

func TestPacksAreCopiedAgainAfterEachLossOfAStore(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	check(t, c.disk(0).Delete(t.Context(), []string{key(0)})) // It has come back old, and no node has seen it go.
	s := c.admit()
	c.run(s)
	c.awaitTwoCopies(s)
	for i := range 2 {
		c.empty(i)
		c.awaitTwoCopies(s)
	}
}

func TestASecondEmptyStoreTakesNoPacksWhileTheTwoDisksAreNeeded(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	c.empty(0)
	c.empty(1)
	c.admit()
	if away := c.admit().Away(); len(away) == 0 {
		t.Error("both empty stores count")
	}
}

func TestEmptyStoresAllJoinIfNoPackIsNeeded(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	clear(c.needed)
	for i := range c.disks {
		c.empty(i)
	}
	c.admit()
	s := c.admit()
	check(t, s.Ready())
	c.run(s)
	cluster.Eventually(t, 20*time.Second, func() error { return map[bool]error{true: errors.New("one is away")}[s.Away() != nil] })
}

func TestANodeStartsWhileAStoreWithANewAddressIsDown(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	for i := range c.fronts {
		c.config.URLs[i] = c.address(i)
	}
	right := c.disks[0]
	c.fronts[0].lead("http://127.0.0.1:1")
	s := c.admit()
	if !slices.Equal(s.Away(), c.config.URLs[:1]) {
		t.Fatalf("%v are away", s.Away())
	}

	// The address may have been a mistake, so an empty store there is not made the cluster's.
	c.empty(0)
	c.run(s)
	time.Sleep(1500 * time.Millisecond)
	for o := range c.disk(0).List(t.Context(), "", "") {
		t.Errorf("it was given %s", o.Key)
	}
	c.disks[0] = right
	c.fronts[0].lead(right)
	c.awaitTwoCopies(s)
}

func TestAMemberOfTheListIsStoredAsItWas(t *testing.T) {
	const want = `[{"name":"a","url":"u","lacking_since":7,"emptied":true},{"name":"b","url":"v"},{"name":"c","url":"w"}]`
	if l, err := packs.ParseList(want); err != nil || !l[0].Emptied || string(l.Setting()) != want {
		t.Errorf("it is read as %v (%v)", l, err)
	}
}

func TestStoresThatLosePacksBetweenLooksAreNoticed(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	s := c.admit()
	check(t, s.Over(c.config.Main).Put(t.Context(), key(9), nil))
	for i := range c.disks {
		check(t, c.disk(i).Delete(t.Context(), []string{key(9)}))
	}
	c.run(s)
	cluster.Eventually(t, 20*time.Second, func() error {
		state, _ := c.config.Catalog.State(t.Context())
		return map[bool]error{true: errors.New(state.PackStores)}[strings.Count(state.PackStores, "lacking") < packs.Copies]
	})
}

func TestEveryPackGoesToTheOnlyStoreThatLacksNone(t *testing.T) {
	for k := range 12 { // every order
		if first, _ := packs.Write(key(k), [packs.Zones]packs.Standing{{Lacking: true}, {}, {Lacking: true}}).Next(); first != 1 {
			t.Errorf("%s goes first to store %d", key(k), first)
		}
	}
}

func TestWhileANeededPackIsInNoStoreEveryPackGoesToAllThree(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	check(t, errors.Join(c.disk(0).Delete(t.Context(), []string{key(0)}), c.disk(1).Delete(t.Context(), []string{key(0)})))
	s := c.admit()
	c.run(s)
	awaitSuspects := func(n int) {
		cluster.Eventually(t, 20*time.Second, func() error {
			state, _ := c.config.Catalog.State(t.Context())
			return map[bool]error{true: errors.New(state.PackStores)}[strings.Count(state.PackStores, `"suspect":true`) != n]
		})
	}
	inAll := func(key string) (err error) {
		for i := range c.disks {
			_, missing := c.disk(i).Get(t.Context(), key, 0, -1)
			err = errors.Join(err, missing)
		}
		return err
	}
	awaitSuspects(packs.Zones)
	cluster.Eventually(t, 20*time.Second, func() error { return errors.Join(inAll(key(1)), inAll(key(2))) })
	check(t, s.Over(c.config.Main).Put(t.Context(), key(9), nil))
	check(t, inAll(key(9)))

	check(t, c.disk(0).Put(t.Context(), key(0), nil))
	awaitSuspects(0)
}

func TestAWriteToSuspectStoresWaitsForAllButNeedsTwo(t *testing.T) {
	q := packs.Write(key(0), [packs.Zones]packs.Standing{{Suspect: true}, {Suspect: true}, {Suspect: true}})
	for range packs.Zones {
		if _, asked := q.Next(); !asked {
			t.Fatal("not all three are asked")
		}
	}
	q.Answered(0, packs.Succeeded)
	q.Answered(1, packs.Succeeded)
	if _, decided := q.Outcome(); decided {
		t.Error("it does not wait for the third")
	}
	q.Answered(2, packs.Failed)
	if answer, decided := q.Outcome(); !decided || answer != packs.Succeeded {
		t.Errorf("it ends with %v, %v", answer, decided)
	}
}

func TestThePartsOfTheVersionLogAreCopiedAgainAfterEachLossOfAStore(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	var parts []string // No tail refers to them, not even to the one with rows.
	for _, folder := range []string{table.StampPrefix, table.PackPrefix} {
		part := table.Stamped(table.WithLog(folder+table.Position{Epoch: 1}.String()+"-a", 0), 1)
		check(t, c.disk(1).Put(t.Context(), part, table.Log{}.Marshal()))
		parts = append(parts, part)
	}
	s := c.admit()
	c.run(s)
	c.awaitTwoCopies(s, parts...)
	for i := range 2 {
		c.empty(i)
		c.awaitTwoCopies(s, parts...)
	}
}

func TestAPackWhoseWritesWereSalvagedIsNeitherMissedNorLost(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	f := table.File{Object: key(7), Offset: 3, Length: 4}
	c.config.Needed = func(context.Context) (map[string][]table.File, error) { return c.files(f), nil }
	check(t, c.config.Main.Put(t.Context(), table.SalvageKey(f), []byte("rows")))
	c.empty(0)
	s := c.admit()
	c.run(s)
	cluster.Eventually(t, 20*time.Second, func() error {
		body, err := s.Over(c.config.Main).Get(t.Context(), f.Object, f.Offset, f.Length)
		if err == nil && string(body) != "rows" {
			t.Fatalf("it reads as %q", body)
		}
		return err
	})
	c.awaitTwoCopies(s)
	c.empty(1) // It joins only once mending has succeeded.
	c.awaitTwoCopies(s)
	if lines := strings.Join(s.Describe(), "\n"); strings.Contains(lines, "suspect") {
		t.Error(lines)
	}
}

func TestAPackWithAWriteThatHasNoCopyIsStillNeeded(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	copied, other := table.File{Object: key(7), Length: 4}, table.File{Object: key(7), Offset: 4, Length: 4}
	check(t, c.config.Main.Put(t.Context(), table.SalvageKey(copied), []byte("rows")))
	check(t, c.disk(0).Put(t.Context(), key(7), []byte("rowsmore")))
	tail := []table.Record{{Writes: []table.Write{{File: copied}, {File: other}}}}
	err := c.admit().Replace(t.Context(), c.config.URLs[0], objectstest.Start(t), []table.Snapshot{{Tail: tail}})
	if err == nil || !strings.Contains(err.Error(), key(7)) {
		t.Fatalf("replacing the only store that has it: %v", err)
	}

	check(t, c.disk(0).Delete(t.Context(), []string{key(7)}))
	c.config.Needed = func(context.Context) (map[string][]table.File, error) { return c.files(copied, other), nil }
	s := c.admit()
	c.run(s)
	cluster.Eventually(t, 20*time.Second, func() error {
		if lines := strings.Join(s.Describe(), "\n"); !strings.Contains(lines, "suspect") {
			return errors.New(lines)
		}
		return nil
	})
}

func TestACopyIsReadWhileThePackStoresCannotSayThatItsPackIsGone(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	c.config.Catalog.(*memoryCatalog).state.Epoch = 9
	f := table.File{Object: key(7), Length: 4}
	check(t, c.config.Main.Put(t.Context(), table.SalvageKey(f), []byte("rows")))
	c.empty(0)
	s := c.admit().Over(c.config.Main)
	c.fronts[1].lead("http://127.0.0.1:1")
	if body, err := s.Get(t.Context(), f.Object, 0, 4); err != nil || string(body) != "rows" {
		t.Errorf("it reads as %q, %v", body, err)
	}
	if _, err := s.Get(t.Context(), f.Object, 4, 4); err == nil || errors.Is(err, store.ErrNotFound) {
		t.Errorf("what has no copy gets %v", err)
	}
}

// putPart puts a part of the version log into some of the disks.
func (c *inUse) putPart(name string, disks ...int) string {
	part := table.Stamped(table.WithLog(table.StampPrefix+table.Position{Epoch: 1}.String()+"-"+name, 0), 1)
	for _, i := range disks {
		check(c.t, c.disk(i).Put(c.t.Context(), part, table.Log{}.Marshal()))
	}
	return part
}

func (c *inUse) changeList(change func(packs.List)) {
	state, _ := c.config.Catalog.State(c.t.Context())
	list, err := packs.ParseList(state.PackStores)
	check(c.t, err)
	change(list)
	_, err = c.config.Catalog.SwapPackStores(c.t.Context(), []byte(state.PackStores), list.Setting())
	check(c.t, err)
}

// Two old disks were exchanged for the right ones while no node ran. Mending the rows ends the suspicion, and so changes the list.
func TestTheVersionLogIsMendedWhenASuspicionEnds(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	part := c.putPart("a", 2)
	c.changeList(func(l packs.List) { l[0].Suspect, l[1].Suspect, l[2].Suspect = true, true, true })
	s := c.admit()
	c.run(s)
	c.awaitTwoCopies(s, part)
}

// The two others may be on old disks, and take their copies with them when the right ones come back.
func TestTheOnlySoundStoreGetsASoundCopyOfEachPartOfTheVersionLog(t *testing.T) {
	t.Parallel()
	c := startInUse(t)
	parts := []string{c.putPart("a", 0, 1), c.putPart("b", 1)}
	check(t, c.disk(0).Put(t.Context(), parts[1], []byte("damaged")))
	c.changeList(func(l packs.List) { l[0].LackingSince, l[1].LackingSince = 1, 1 })
	c.run(c.admit())
	for _, part := range parts {
		cluster.Eventually(t, 20*time.Second, func() error {
			body, err := c.disk(2).Get(t.Context(), part, 0, -1)
			if err == nil {
				_, err = table.ParseLog(body)
			}
			return err
		})
	}
}
