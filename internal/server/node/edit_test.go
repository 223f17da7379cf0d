package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/remove"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	patience = 2 * time.Minute
	scans    = "scans"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// editor is a cluster of real processes, and one more node in the test's own, which takes edits without a door.
type editor struct {
	*cluster.Cluster
	t      *testing.T
	dir    string
	node   *Node
	stop   func() // ends that node
	client *client.Client
	table  table.Snapshot // as it was created
	// meanwhile, if it has a function, is run after an edit's last look at the table and before its commit.
	meanwhile chan func()
}

func startEditor(t *testing.T, epoch time.Duration) *editor { return startErasing(t, epoch, 20_000) }

func startErasing(t *testing.T, epoch time.Duration, eraseEpochs int) *editor {
	t.Parallel()
	s := &editor{t: t, dir: t.TempDir(), node: new(Node), meanwhile: make(chan func(), 1)}
	within := time.Duration(eraseEpochs) * epoch
	s.Cluster = cluster.Start(t, up.Config{Nodes: 2, Dir: s.dir, Env: []string{"TURNTABLE_EPOCH_LENGTH=" + epoch.String(), "TURNTABLE_ERASE_WITHIN=" + within.String()}})
	info := s.Info()
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	s.stop = func() { stop(); running.Wait() }
	t.Cleanup(s.stop)
	running.Go(func() {
		err := s.node.run(ctx, Config{
			Name: "editor", Listen: "127.0.0.1:0", PeerListen: "127.0.0.1:0", Advertise: "127.0.0.1", Trust: s.Trust(),
			Store: info.Store.Endpoint, Catalog: catalog.Config{Endpoints: info.Catalog.Endpoints, TLS: s.Trust().ClientTLS()},
			Turns: commit.Shared, TurnLength: commit.DefaultTurnLength, EpochLength: epoch, EraseWithin: within,
		})
		if err != nil {
			t.Error(err)
		}
	})
	s.client = must(client.New(client.Config{URLs: info.NodeURLs(), Token: info.Token, RetryFor: patience}))
	cluster.Eventually(t, patience, func() error {
		for _, n := range must(s.client.Cluster(t.Context())).Nodes {
			if n.Name == "editor" && cluster.NewCaller([]string{n.URL}, "", patience).Call("GET", "/readyz", "").Status == 200 {
				return nil
			}
		}
		return errors.New("the node has not joined")
	})
	must(s.client.CreateTable(t.Context(), scans, []client.Column{{Name: "n", Type: "long"}, {Name: "note", Type: "string"}, {Name: "at", Type: "timestamptz"}}))
	s.table = s.snapshot()
	return s
}

func (s *editor) snapshot() table.Snapshot { return must(s.node.catalog.Read(s.t.Context(), scans, 0)) }

// lines returns rows whose n counts from first.
func lines(first, count int64) (body []byte) {
	for n := range count {
		body = fmt.Appendf(body, "{\"n\":%d}\n", first+n)
	}
	return body
}

// batches yields count rows from first on, two at a time.
func (s *editor) batches(first, count int64) iter.Seq2[rows.File, error] {
	return func(yield func(rows.File, error) bool) {
		for n := int64(0); n < count && yield(rows.FromNDJSON(s.table.Root.Schema, lines(first+n, min(2, count-n)))); n += 2 {
		}
	}
}

func (s *editor) edit(key string, ids table.RowSet, add iter.Seq2[rows.File, error]) (table.Receipt, error) {
	return s.send(key, remove.Edit{Remove: ids, Add: add})
}

// send sends a commit again, as an engine would, for as long as its failure is the cluster's.
func (s *editor) send(key string, edit remove.Edit) (table.Receipt, error) {
	edit.Table, edit.TableName, edit.Name, edit.Digest = s.table.ID, s.table.Root.Name, table.Name{Kind: table.ByKey, Key: key}, 1
	edit.Authorize = func() (string, error) {
		if len(s.meanwhile) > 0 {
			(<-s.meanwhile)()
		}
		return "analyst", nil
	}
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		receipt, err := s.node.remover.Edit(s.t.Context(), edit)
		passing := errors.Is(err, table.ErrOutcomeUnknown) || errors.Is(err, table.ErrUnavailable) && !errors.Is(err, table.ErrStale)
		if !passing || time.Since(began) > patience {
			return receipt, err
		}
	}
}

func (s *editor) append(first, count int64) uint64 {
	return must(s.client.Write(s.t.Context(), scans, client.Write{Body: lines(first, count)})).Version
}

func numbers(from iter.Seq2[json.RawMessage, error], most int) (all []int64) {
	for line, err := range from {
		var row struct{ N int64 }
		must(0, cmp.Or(err, json.Unmarshal(line, &row)))
		if all = append(all, row.N); len(all) == most {
			break
		}
	}
	return all
}

func (s *editor) expect(q client.Query, want []int64) {
	s.t.Helper()
	if got := numbers(s.client.Rows(s.t.Context(), s.table.Root.Name, q), -1); !slices.Equal(got, want) {
		s.t.Fatalf("%+v gives %v, want %v", q, got, want)
	}
}

func (s *editor) awaitArchived(version uint64) {
	cluster.Eventually(s.t, patience, func() error {
		if through := s.snapshot().Root.Through; through < version {
			return fmt.Errorf("archived through version %d of %d", through, version)
		}
		return nil
	})
}

func (s *editor) command(args ...string) string {
	s.t.Helper()
	out, err := exec.CommandContext(s.t.Context(), cluster.Binary(s.t), append(args, "--dir", s.dir)...).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v: %s", args[0], err, out)
	}
	return string(out)
}

// publish has a node publish the table, which counts the rows in its files against the table's.
func (s *editor) publish() {
	s.Caller("node-1", patience).Expect(s.t, 200, "GET", "/iceberg/v1/namespaces/default/tables/"+scans, "")
}

// Each row's n is its id. The edits name rows as some earlier version had them, as a pinned engine does.
func TestEditsAgreeWithAModel(t *testing.T) {
	s, random := startEditor(t, 400*time.Millisecond), rand.New(rand.NewPCG(1, 1))
	type state struct {
		version uint64
		rows    []int64
		next    int64
	}
	states := []state{{s.append(0, 4), []int64{0, 1, 2, 3}, 4}}
	history, outcomes := map[uint64]string{}, map[string]int{}
	var updated table.RowSet
	for step := range 120 {
		now, seen := states[len(states)-1], states[max(len(states)-1-random.IntN(30), 0)]
		var picked table.RowSetBuilder
		for range random.IntN(3) {
			picked.Add(table.RowID(seen.rows[random.IntN(len(seen.rows))]))
		}
		ids, added, key := picked.Finish(), random.Int64N(6), fmt.Sprint("commit-", step)
		left := slices.DeleteFunc(slices.Clone(now.rows), func(n int64) bool { return ids.Has(table.RowID(n)) })
		removed := int64(len(now.rows) - len(left))
		receipt, err := s.edit(key, ids, s.batches(now.next, added))

		var line string
		switch {
		case added > 0 && removed < ids.Len() || !ids.And(updated).IsEmpty():
			if outcomes["conflict"]++; !errors.Is(err, table.ErrConflict) {
				t.Fatalf("%s updates a row that is gone, or deletes one that was updated, and gets %+v, %v", key, receipt, err)
			}
			continue
		case ids.IsEmpty():
			line = fmt.Sprintf("append by  -0 [{%s %d}]", key, added)
		case added == 0:
			line = fmt.Sprintf("delete by analyst -%d []", removed)
		default:
			line = fmt.Sprintf("update by analyst -%d [{%s %d}]", removed, key, added)
			updated = updated.Or(ids)
		}
		if repeat, again := s.edit(key, ids, s.batches(now.next, added)); err != nil || again != nil || repeat != (table.Receipt{Version: receipt.Version, Duplicate: true}) {
			t.Fatalf("%s gets %+v, %v, and its repeat %+v, %v", key, receipt, err, repeat, again)
		}
		history[receipt.Version] = line
		outcomes[strings.Fields(line)[0]]++
		for n := range added {
			left = append(left, now.next+n)
		}
		next := now.next + added
		states = append(states, state{receipt.Version, left, next}, state{s.append(next, 1), append(slices.Clip(left), next), next + 1})
		s.expect(client.Query{Version: &receipt.Version}, left)
		if step%10 == 0 {
			s.publish()
		}
		if step == 60 {
			s.awaitArchived(receipt.Version)
		}
	}
	if len(outcomes) != 4 {
		t.Fatalf("the edits only came to %v", outcomes)
	}

	last := states[len(states)-1]
	check := func() {
		for _, at := range states {
			s.expect(client.Query{Version: &at.version}, at.rows)
			s.expect(client.Query{After: at.version}, slices.DeleteFunc(slices.Clone(last.rows), func(n int64) bool { return n < at.next }))
		}
		for v, err := range s.client.History(t.Context(), scans, 0) {
			got := fmt.Sprintf("%s by %s -%d %v", must(v, err).Kind, v.By, v.Removed, v.Writes)
			if want, ok := history[v.Version]; ok && got != want {
				t.Errorf("version %d is %q, want %q", v.Version, got, want)
			}
		}
		s.publish()
		s.command("verify")
	}
	check()
	s.awaitArchived(last.version)
	check()
}

func TestAFollowerGetsAnUpdatesNewRows(t *testing.T) {
	s := startEditor(t, table.EpochLength)
	s.append(0, 2)
	next, stop := iter.Pull2(s.client.Follow(t.Context(), scans, client.Query{}))
	defer stop()
	followed := func(yield func(json.RawMessage, error) bool) {
		for line, err, ok := next(); ok && yield(line, err); line, err, ok = next() {
		}
	}
	got := numbers(followed, 2)
	must(s.edit("update", table.RowRange(0, 1), s.batches(2, 3)))
	s.append(5, 1)
	if got = append(got, numbers(followed, 4)...); !slices.Equal(got, []int64{0, 1, 2, 3, 4, 5}) {
		t.Errorf("the follower got %v", got)
	}
}

// The rows are so scattered that their ids go into a pack, beside the parts.
func TestOfRacingUpdatesOneLandsAndItsRepeatsAreToldSo(t *testing.T) {
	s := startEditor(t, table.EpochLength)
	const perRound, rivals, tries = 100_000, 3, 3
	for round := range int64(6) {
		first := int64(s.snapshot().Head.NextRow)
		s.append(first, perRound)
		var picked table.RowSetBuilder
		for n := int64(0); n < perRound; n += []int64{3, perRound}[round%2] {
			picked.Add(table.RowID(first + n))
		}
		var (
			racing   sync.WaitGroup
			ids      = picked.Finish()
			versions [rivals][tries]uint64 // or 0 for a conflict
		)
		for i := range rivals * tries {
			racing.Go(func() {
				receipt, err := s.edit(fmt.Sprint(round, "-", i/tries), ids, s.batches(-1, 1))
				if versions[i/tries][i%tries] = receipt.Version; err != nil && !errors.Is(err, table.ErrConflict) {
					t.Error(err)
				}
			})
		}
		racing.Wait()
		told := slices.DeleteFunc(slices.Clone(versions[:]), func(v [tries]uint64) bool { return v == [tries]uint64{} })
		if len(told) != 1 || len(slices.Compact(told[0][:])) != 1 {
			t.Fatalf("the tries of each rival were told %v", versions)
		}
		s.expect(client.Query{Where: []string{"n.eq.-1"}}, slices.Repeat([]int64{-1}, int(round+1)))
	}
	s.command("verify")
}

// A repeat finds no landing at first. While its rows are read, the first try lands.
func TestARepeatGetsTheLandingOfATryThatOvertakesIt(t *testing.T) {
	s := startEditor(t, table.EpochLength)
	s.append(0, 2)
	for key, ids := range []table.RowSet{table.RowRange(0, 1), {}} {
		var first table.Receipt
		repeat, err := s.edit(fmt.Sprint(key), ids, func(yield func(rows.File, error) bool) {
			first = must(s.edit(fmt.Sprint(key), ids, s.batches(2, 1)))
			if ids.IsEmpty() {
				must(s.client.RenameColumn(t.Context(), client.Table{Name: scans}, "note", "remark"))
			}
			s.batches(2, 1)(yield)
		})
		if err != nil || repeat != (table.Receipt{Version: first.Version, Duplicate: true}) {
			t.Errorf("the first try got %+v, and the repeat %+v, %v", first, repeat, err)
		}
	}
	if _, err := s.edit("late", table.RowRange(1, 2), s.batches(9, 1)); !errors.Is(err, table.ErrStale) {
		t.Errorf("an update for the old columns gets %v", err)
	}
	s.expect(client.Query{}, []int64{1, 2, 2})
}

func TestAnUpdateConflictsWithOneThatLandsAfterItsLastLook(t *testing.T) {
	s := startEditor(t, table.EpochLength)
	s.append(0, 2)
	s.meanwhile <- func() { must(s.edit("first", table.RowRange(1, 2), s.batches(2, 1))) }
	if _, err := s.edit("second", table.RowRange(0, 2), s.batches(8, 2)); !errors.Is(err, table.ErrConflict) {
		t.Errorf("the second gets %v", err)
	}
	s.expect(client.Query{}, []int64{0, 2})
}

func TestIDsThatNeverWereRemoveNothing(t *testing.T) {
	s := startEditor(t, table.EpochLength)
	s.append(0, 2)
	if _, err := s.edit("update", table.RowRange(1, 3), s.batches(9, 1)); !errors.Is(err, table.ErrConflict) {
		t.Errorf("an update gets %v", err)
	}
	must(s.edit("delete", table.RowRange(1, 1000), nil))
	s.append(2, 1)
	s.expect(client.Query{}, []int64{0, 2})
	s.command("verify")
}

func TestARestoreKeepsAnUpdateInItsTailAndWarnsOfALaterOne(t *testing.T) {
	s, file := startEditor(t, time.Hour), filepath.Join(t.TempDir(), "backup")
	s.append(0, 2)
	must(s.edit("saved", table.RowRange(0, 1), s.batches(2, 3)))
	s.command("backup", file)
	must(s.edit("lost", table.RowRange(1, 2), s.batches(5, 1)))
	s.stop()
	s.Terminate("node-1", "node-2")
	s.EmptyCatalog()
	s.LoseVersionLog()
	out := s.command("restore", file, "--failed-at", "1h", "--accept-loss", "--catalog", s.Info().Catalog.Endpoints[0], "--store", s.Info().Store.Endpoint,
		"--secret-file", filepath.Join(s.dir, "secret"))
	if !strings.Contains(out, "are lost: 1.") {
		t.Error(out)
	}
	s.Restart("node-1", "node-2")
	s.expect(client.Query{}, []int64{1, 2, 3, 4})
	s.command("verify")
}
