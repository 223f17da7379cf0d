package etcd_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
)

const patience = time.Minute

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// member runs in the test's process.
type member struct {
	etcd.Config
	t      *testing.T
	client *clientv3.Client
	cancel context.CancelFunc
	ended  chan struct{}
	err    error // once ended
}

// catalog starts n members, and writes the record account=debit.
func catalog(t *testing.T, n int) []*member {
	tr, err := trust.New(trust.NewSecret())
	must(t, err)
	addresses := etcdtest.Addresses(t, n)
	var all []*member
	for _, address := range addresses {
		m := &member{t: t, Config: etcd.Config{Dir: t.TempDir(), Listen: address, Members: addresses, Trust: tr, Log: slog.New(slog.DiscardHandler)}}
		m.start()
		t.Cleanup(m.stop)
		all = append(all, m)
	}
	for _, m := range all {
		m.await()
	}
	all[0].put("padding", strings.Repeat("x", 1500)) // bbolt reads a tiny bucket from a copy in memory
	all[0].put("account", "debit")
	for _, m := range all {
		m.expect("account", "debit")
	}
	return all
}

func (m *member) start() {
	ctx, cancel := context.WithCancel(context.Background())
	m.cancel, m.ended = cancel, make(chan struct{})
	go func(cfg etcd.Config) {
		m.err = etcd.Run(ctx, cfg)
		close(m.ended)
	}(m.Config)
}

func (m *member) stop() {
	if m.client != nil {
		m.client.Close()
		m.client = nil
	}
	m.cancel()
	<-m.ended
}

func (m *member) serving() bool { return etcd.Serving(m.t.Context(), m.Listen, m.Trust) }

func (m *member) hasEnded() bool {
	select {
	case <-m.ended:
		return true
	default:
		return false
	}
}

func (m *member) await() {
	m.t.Helper()
	eventually(m.t, "the member serves", func() bool { return m.hasEnded() || m.serving() })
	if m.hasEnded() {
		m.t.Fatal(m.err)
	}
	var err error
	m.client, err = clientv3.New(clientv3.Config{Endpoints: []string{"https://" + m.Listen}, TLS: m.Trust.ClientTLS(), Logger: zap.NewNop()})
	must(m.t, err)
}

// try repeats a call until it succeeds, since the leader may be changing.
func try[T any](m *member, call func(context.Context) (T, error)) (answer T) {
	m.t.Helper()
	eventually(m.t, "the member answers", func() bool {
		ctx, cancel := context.WithTimeout(m.t.Context(), 2*time.Second)
		defer cancel()
		var err error
		answer, err = call(ctx)
		return err == nil
	})
	return answer
}

func (m *member) put(key, value string) {
	m.t.Helper()
	try(m, func(ctx context.Context) (*clientv3.PutResponse, error) { return m.client.Put(ctx, key, value) })
}

func (m *member) expect(key, value string) {
	m.t.Helper()
	got := try(m, func(ctx context.Context) (*clientv3.GetResponse, error) { return m.client.Get(ctx, key) })
	if len(got.Kvs) != 1 || string(got.Kvs[0].Key) != key || string(got.Kvs[0].Value) != value {
		m.t.Fatalf("%s=%s was written, and a read returns %v", key, value, got.Kvs)
	}
}

func (m *member) status() *clientv3.StatusResponse {
	return try(m, func(ctx context.Context) (*clientv3.StatusResponse, error) {
		return m.client.Status(ctx, m.client.Endpoints()[0])
	})
}

func (m *member) path(name string) string { return filepath.Join(m.Dir, name) }

// rot flips a bit wherever the database has word, and again if a running member was just copying that page.
func (m *member) rot(word string) {
	m.t.Helper()
	f, err := os.OpenFile(m.path("member/snap/db"), os.O_RDWR, 0)
	must(m.t, err)
	defer f.Close()
	for first := true; ; first = false {
		b, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<20))
		must(m.t, err)
		i := bytes.Index(b, []byte(word))
		if i < 0 && first {
			m.t.Fatalf("the database lacks %q", word)
		} else if i < 0 {
			return
		}
		for ; i >= 0; i = bytes.Index(b, []byte(word)) {
			b[i] ^= 1
			_, err := f.WriteAt(b[i:i+1], int64(i))
			must(m.t, err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// files returns all that is under a folder of the member's.
func (m *member) files(folder string) map[string][]byte {
	files := map[string][]byte{}
	must(m.t, filepath.WalkDir(m.path(folder), func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() && filepath.Ext(path) != ".tmp" {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func (m *member) keeps(folder, word string) bool {
	for _, b := range m.files(folder) {
		if bytes.Contains(b, []byte(word)) {
			return true
		}
	}
	return false
}

// rollBack overwrites files in place, which leaves the member's directory looking the same.
func (m *member) rollBack(files map[string][]byte) {
	for path, b := range files {
		must(m.t, os.WriteFile(path, b, 0o600))
	}
}

// loseRecord removes one from a stopped member's database, as a flipped bit in a page's count of records does.
func (m *member) loseRecord(compacted bool) {
	m.start()
	m.await()
	m.put("vanishing", "record")
	m.put("later", "write")
	if compacted {
		_, err := m.client.Compact(m.t.Context(), m.status().Header.Revision, clientv3.WithCompactPhysical())
		must(m.t, err)
	}
	m.stop()
	m.start() // which sums what the compaction has left
	m.await()
	m.stop()
	db, err := bbolt.Open(m.path("member/snap/db"), 0o600, nil)
	must(m.t, err)
	defer db.Close()
	must(m.t, db.Update(func(tx *bbolt.Tx) error {
		records := tx.Bucket([]byte("key")).Cursor()
		for k, v := records.First(); k != nil; k, v = records.Next() {
			if bytes.Contains(v, []byte("vanishing")) {
				return records.Delete()
			}
		}
		return fs.ErrNotExist
	}))
}

var harms = map[string]func(*member){
	"a value":        func(m *member) { m.rot("debit") },
	"a key":          func(m *member) { m.rot("account") },
	"no log":         func(m *member) { must(m.t, os.RemoveAll(m.path("member/wal"))) },
	"no database":    func(m *member) { must(m.t, os.Remove(m.path("member/snap/db"))) },
	"empty database": func(m *member) { must(m.t, os.Truncate(m.path("member/snap/db"), 0)) },
	"cut database":   func(m *member) { must(m.t, os.Truncate(m.path("member/snap/db"), 8192)) },
	"no record":      func(m *member) { m.loseRecord(false) },
	"no old record":  func(m *member) { m.loseRecord(true) },
	"two records under one revision": func(m *member) {
		m.start()
		m.await()
		_, err := m.client.Txn(m.t.Context()).Then(clientv3.OpPut("first", ""), clientv3.OpPut("second", "")).Commit()
		must(m.t, err)
		m.stop()
		m.rot("\x01\n\x06second") // The last byte of a revision is the record's place in its transaction.
	},
	"old log": func(m *member) {
		old := m.files("member/wal")
		m.start()
		m.await()
		m.put("later", "write")
		m.stop()
		m.rollBack(old)
	},
}

func TestAnOnlyMemberLeavesADamagedDiskAlone(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		t.Run(name, func(t *testing.T) {
			m := catalog(t, 1)[0]
			m.stop()
			harm(m)
			before := m.files("member")
			m.start()
			eventually(t, "it serves or ends", func() bool { return m.hasEnded() || m.serving() })
			if !m.hasEnded() || m.err == nil || !strings.Contains(m.err.Error(), "A damaged catalog") {
				t.Fatal("the member did not refuse its disk")
			}
			after := m.files("member")
			for path, b := range before {
				if !bytes.Equal(after[path], b) {
					t.Errorf("%s was changed", path)
				}
			}
		})
	}
}

func TestARunningMemberNeverServesRot(t *testing.T) {
	t.Parallel()
	for name, wrong := range map[string]func(context.Context, *clientv3.Client) bool{
		"unasked": func(context.Context, *clientv3.Client) bool { return false },
		"read": func(ctx context.Context, c *clientv3.Client) bool {
			_, err := c.Get(ctx, "account")
			return err == nil
		},
		"transaction": func(ctx context.Context, c *clientv3.Client) bool {
			_, err := c.Txn(ctx).Then(clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpGet("account")}, nil)).Commit()
			return err == nil
		},
		"watch": func(ctx context.Context, c *clientv3.Client) bool {
			return len((<-c.Watch(ctx, "account", clientv3.WithRev(1))).Events) > 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := catalog(t, 1)[0]
			m.stop() // so that the record is in the file, and no longer in etcd's buffer
			m.start()
			m.await()
			m.rot("debit")
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if wrong(ctx, m.client) {
				t.Error("the damaged record was served")
			}
			eventually(t, "the member stops", m.hasEnded)
			if m.err == nil || !strings.Contains(m.err.Error(), `"account"`) {
				t.Errorf("it ended with %v", m.err)
			}
		})
	}
}

func TestADamagedMemberIsCopiedAgainAndItsDiskKept(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*member){
		"stopped": func(m *member) { m.rot("account"); m.start() },
		"without sums, as an earlier release left it": func(m *member) {
			must(m.t, os.Remove(m.path("member/sums")))
			m.rot("account")
			m.start()
		},
		"running": func(m *member) { m.start(); m.await(); m.rot("account") },
		"no log":  func(m *member) { harms["no log"](m); m.start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := catalog(t, 3)[2]
			m.stop()
			harm(m)
			if m.client == nil {
				m.await()
			}
			m.expect("account", "debit")
			eventually(t, "the damaged disk is set aside", func() bool {
				kept, _ := filepath.Glob(m.path("run/set-aside*"))
				return len(kept) > 0
			})
			eventually(t, "the member serves again", m.serving)
			m.expect("account", "debit")
			if !m.keeps("run", "debit") {
				t.Error("the damaged disk is gone")
			}
		})
	}
}

func TestCompactionIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	m := catalog(t, 1)[0]
	var old map[string][]byte
	for round := range 3 {
		for began, i := time.Now(), 0; time.Since(began) < 800*time.Millisecond; i++ {
			key := fmt.Sprint("key", i%7)
			m.put(key, fmt.Sprint(round, i))
			m.expect(key, fmt.Sprint(round, i))
			gone, err := m.client.Delete(t.Context(), fmt.Sprint("key", i%5))
			must(t, err)
			if i%3 == 0 {
				_, err = m.client.Compact(t.Context(), gone.Header.Revision-1)
				must(t, err)
			}
		}
		_, err := m.client.Defragment(t.Context(), m.client.Endpoints()[0])
		must(t, err)
		m.stop()
		must(t, m.err)
		if round == 0 {
			old = m.files("member/snap")
		}
		m.start()
		m.await()
	}
	m.stop()
	m.rollBack(old) // it has records that were compacted since, and the log brings it up to date
	m.start()
	m.await()
	m.expect("account", "debit")
}

func TestADatabaseWithoutItsLogCanBeSalvaged(t *testing.T) {
	t.Parallel()
	all := catalog(t, 3)
	for _, m := range all {
		m.stop()
	}
	m := all[1]
	harms["no log"](m)
	m.Members, m.TrustDisk = nil, true
	for _, value := range []string{"first", "second"} {
		m.start()
		m.await()
		m.expect("account", "debit")
		m.put("later", value)
		m.expect("later", value)
		m.stop()
		m.TrustDisk = false
	}
}

func TestAMemberRolledBackInPlaceDoesNotVote(t *testing.T) {
	t.Parallel()
	all := catalog(t, 3)
	sound, forgetful, behind := all[0], all[1], all[2]
	behind.stop()
	sound.put("first", "write")
	old := forgetful.files("member")
	sound.put("second", "write")
	forgetful.stop()
	sound.stop()
	forgetful.rollBack(old)

	forgetful.start()
	behind.start()
	for began := time.Now(); time.Since(began) < 4*time.Second; time.Sleep(100 * time.Millisecond) {
		if forgetful.serving() || behind.serving() {
			t.Fatal("two members that lack a write have formed a quorum")
		}
	}
	sound.start()
	for _, m := range all {
		m.await()
		m.expect("second", "write")
	}
}

// Were it removed and added again, the catalog would have two voters meanwhile, and could lose neither.
func TestAMemberInDoubtReturnsWithoutLeaving(t *testing.T) {
	t.Parallel()
	all := catalog(t, 3)
	m, other := all[0], all[1]
	if s := m.status(); s.Leader == s.Header.MemberId {
		m, other = other, m
	}
	id := m.status().Header.MemberId
	m.stop()
	old := m.files("member")
	m.start()
	m.await()
	other.put("later", "write")
	m.expect("later", "write") // the leader now counts on it to have this write
	term := m.status().RaftTerm
	m.stop()
	m.rollBack(old)
	m.start()
	m.await()
	m.expect("later", "write")
	if s := m.status(); s.Header.MemberId != id || s.RaftTerm <= term {
		t.Errorf("member %x in term %d came back as %x in term %d", id, term, s.Header.MemberId, s.RaftTerm)
	}
}

func TestMembersIgnoreAnotherCatalogAndKeepItsDisk(t *testing.T) {
	t.Parallel()
	all := catalog(t, 3)
	for _, m := range all {
		m.stop()
	}
	stranger := all[0]
	stranger.Dir, stranger.Members = t.TempDir(), nil
	t.Cleanup(stranger.stop) // before its new directory is removed
	stranger.start()
	stranger.await()
	stranger.put("strange", "record")
	for _, m := range all[1:] {
		must(t, os.Chmod(m.Dir, 0o750)) // as good as a reboot
		m.start()
	}
	for _, m := range all[1:] {
		m.await()
		m.expect("account", "debit")
	}

	stranger.stop()
	stranger.Members, stranger.Replace = all[1].Members, true
	stranger.start()
	stranger.await()
	stranger.expect("account", "debit")
	if !stranger.keeps("run", "strange") {
		t.Error("the other catalog's only disk is gone")
	}
}

func TestAReplacedMemberLeavesItsSuccessorAlone(t *testing.T) {
	t.Parallel()
	old := catalog(t, 3)[2]
	old.stop()
	successor := &member{t: t, Config: old.Config}
	successor.Dir, successor.Listen, successor.Replace = t.TempDir(), etcdtest.Addresses(t, 1)[0], true
	successor.Members = []string{old.Members[0], old.Members[1], successor.Listen}
	successor.start()
	t.Cleanup(successor.stop)
	successor.await()

	must(t, os.Chmod(old.Dir, 0o750)) // as good as a reboot
	for _, dir := range []string{old.Dir, t.TempDir()} {
		old.Dir = dir
		old.start()
		eventually(t, "one of the two ends", func() bool { return old.hasEnded() || successor.hasEnded() })
		if old.stop(); old.err == nil || !strings.Contains(old.err.Error(), "has been replaced") {
			t.Fatalf("the old member ended with %v", old.err)
		}
		successor.expect("account", "debit")
	}
}
