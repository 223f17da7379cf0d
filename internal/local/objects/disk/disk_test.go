package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"time"
)

// testEnvironment has small segments, reclaims only when told to, and never really syncs.
func testEnvironment() environment {
	return environment{
		segmentSize: 64 << 10, reclaimEvery: time.Hour,
		sync:      func(*os.File) error { return nil },
		freeSpace: func(string) (int64, error) { return 1 << 40, nil },
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func start(t *testing.T, dir string, env environment) *Disk {
	d := must(open(dir, env))
	t.Cleanup(func() { check(d.Close()) })
	return d
}

func put(d *Disk, key, value string) error {
	_, err := d.Put(key, strings.NewReader(value), int64(len(value)), nil)
	return err
}

func get(d *Disk, key string) (string, error) {
	o, err := d.Get(key)
	if err != nil {
		return "", err
	}
	defer o.Close()
	var b strings.Builder
	err = o.WriteRange(&b, 0, o.Size)
	return b.String(), err
}

func contents(d *Disk) map[string]string {
	all := make(map[string]string)
	page, _ := d.List("", "", "", 1<<20)
	for _, item := range page {
		all[item.Key] = must(get(d, item.Key))
	}
	return all
}

func value(r *rand.Rand, size int) string {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(r.Uint32()), byte(r.Uint32())}).Read(b)
	return string(b)
}

func spaceUsed(dir string) (total int64) {
	check(filepath.WalkDir(dir, func(_ string, f fs.DirEntry, err error) error {
		if err == nil && !f.IsDir() {
			total += must(f.Info()).Size()
		}
		return err
	}))
	return total
}

// platter is what a power cut would leave: each file as it was when last synced, under the
// names that its directory had when that was last synced.
type platter struct {
	mu    sync.Mutex
	files map[string][]byte
	names map[string][]string
}

func (p *platter) sync(f *os.File) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if must(f.Stat()).IsDir() {
		p.names[f.Name()] = must(f.Readdirnames(0))
	} else {
		p.files[f.Name()] = must(os.ReadFile(f.Name()))
	}
	return nil
}

func (p *platter) restore(from, to string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, folder := range []string{"log", "large"} {
		check(os.Mkdir(filepath.Join(to, folder), 0o700))
		for _, name := range p.names[filepath.Join(from, folder)] {
			check(os.WriteFile(filepath.Join(to, folder, name), p.files[filepath.Join(from, folder, name)], 0o600))
		}
	}
}

func TestAPowerCutLosesNothingAcknowledged(t *testing.T) {
	dir, env, r := t.TempDir(), testEnvironment(), rand.New(rand.NewPCG(1, 2))
	p := &platter{files: map[string][]byte{}, names: map[string][]string{}}
	env.sync = p.sync
	d, want := start(t, dir, env), map[string]string{}
	for range 40 {
		// Reclaiming races puts and deletes of the very objects that it moves.
		var round sync.WaitGroup
		round.Go(func() { check(d.reclaim()) })
		for _, k := range r.Perm(40)[:15] {
			key := fmt.Sprint("key", k)
			if r.IntN(3) == 0 {
				delete(want, key)
				round.Go(func() { check(d.Delete(key)) })
				continue
			}
			v := value(r, r.IntN(20<<10)+maxSmall*(r.IntN(30)/29))
			want[key] = v
			round.Go(func() { check(put(d, key, v)) })
		}
		round.Wait()

		after := t.TempDir()
		p.restore(dir, after)
		recovered := must(open(after, testEnvironment()))
		if !maps.Equal(contents(d), want) || !maps.Equal(contents(recovered), want) {
			t.Fatal("the objects are not those that were acknowledged")
		}
		check(errors.Join(recovered.Close(), os.RemoveAll(after)))
	}
	if d.segments[0].id < 20 {
		t.Errorf("only %d segments were reclaimed, which proves little", d.segments[0].id-1)
	}
}

func TestNothingShowsBeforeItIsSyncedAndWaitersShareASync(t *testing.T) {
	env, hold, syncs := testEnvironment(), new(sync.Mutex), new(atomic.Int64)
	env.sync = func(*os.File) error {
		syncs.Add(1)
		hold.Lock()
		defer hold.Unlock()
		return nil
	}
	d := start(t, t.TempDir(), env)
	hold.Lock()
	syncs.Store(0)
	var puts sync.WaitGroup
	var winners atomic.Int64
	puts.Go(func() { check(put(d, "first", "x")); winners.Add(100) })
	for syncs.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	for range 50 {
		puts.Go(func() {
			_, err := d.Put("once", strings.NewReader("y"), 1, func(_ Info, exists bool) bool { return !exists })
			if !errors.Is(err, ErrCondition) {
				check(err)
				winners.Add(1)
			}
		})
	}
	for len(d.queue) < 50 {
		time.Sleep(time.Millisecond)
	}
	if len(contents(d)) > 0 || winners.Load() > 0 {
		t.Error("a put was visible or acknowledged before its sync ended")
	}
	hold.Unlock()
	puts.Wait()
	if winners.Load() != 101 || syncs.Load() != 2 {
		t.Errorf("%d conditional puts won, in %d syncs", winners.Load()-100, syncs.Load())
	}
}

// crashed returns the log of a store that put a, then b, then c1 and c2 in one batch, and died.
// Every record is 100 bytes long.
func crashed(t *testing.T) []byte {
	d := start(t, t.TempDir(), testEnvironment())
	check(errors.Join(put(d, "a_", strings.Repeat("a", 38)), put(d, "b_", strings.Repeat("b", 38))))
	b, _ := parseRecord(must(os.ReadFile(d.segments[0].file.Name())), 1, 100)
	c1, c2 := b, b
	c1.key, c2.key = "c1", "c2"
	check(d.submit([]change{{record: c1}, {record: c2}}))
	return must(os.ReadFile(d.segments[0].file.Name()))
}

func openLog(t testing.TB, log []byte) (*Disk, error) {
	dir := t.TempDir()
	check(os.Mkdir(filepath.Join(dir, "log"), 0o700))
	check(os.WriteFile(filepath.Join(dir, "log", fileName(1)), log, 0o600))
	return open(dir, testEnvironment())
}

func TestATornTailIsDropped(t *testing.T) {
	log := crashed(t)
	for at := 200; at < len(log); at += 7 {
		flipped := bytes.Clone(log)
		flipped[at] ^= 3 // One flipped bit is damage, and no torn write.
		for _, torn := range [][]byte{log[:at], flipped, append(log[:at:at], make([]byte, 500)...)} {
			d := must(openLog(t, torn))
			check(errors.Join(put(d, "next", ""), d.Close()))
			d = start(t, d.dir, testEnvironment())
			want := append([]string{"a_", "b_", "c1"}[:at/100], "next")
			if got := slices.Sorted(maps.Keys(contents(d))); !slices.Equal(got, want) {
				t.Fatalf("torn at %d: kept %q, want %q", at, got, want)
			}
		}
	}
}

func TestDamageIsNotTakenForATornTail(t *testing.T) {
	log := crashed(t)
	log[110] ^= 3
	if _, err := openLog(t, log); !errors.Is(err, ErrDamaged) {
		t.Errorf("with a damaged header, opening gave %v", err)
	}
	log[110] ^= 3
	log[180] ^= 1
	d := must(openLog(t, log))
	if got, err := get(d, "b_"); got != "" || !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged object was read as %q, %v", got, err)
	}
	must(get(d, "c2"))

	// After a clean stop, even the last batch is known to have been durable.
	check(d.Close())
	log = must(os.ReadFile(d.segments[0].file.Name()))
	log[310] ^= 3
	if _, err := openLog(t, log); !errors.Is(err, ErrDamaged) {
		t.Errorf("with the last header damaged, opening gave %v", err)
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add((&record{kind: smallObject, key: "key", Info: Info{Size: 1}, blocks: make([]byte, 5)}).append(nil, 1, 0))
	f.Fuzz(func(t *testing.T, log []byte) {
		if len(log) >= headerSize { // Mend the CRC, which no fuzzer gets past.
			le.PutUint32(log, headerCRC(log[4:min(len(log), headerSize+int(le.Uint16(log[6:])))], 1, 0))
		}
		if r, ok := parseRecord(log, 1, 0); ok {
			mayBeTorn(r.blocks)
			if !bytes.HasPrefix(log, r.append(nil, 1, 0)) {
				t.Error("the record does not encode as it was")
			}
		}
	})
}

func TestAFailedPutLeavesNothing(t *testing.T) {
	dir, env, failures := t.TempDir(), testEnvironment(), new(atomic.Int64)
	env.sync = func(*os.File) error {
		if failures.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	d := start(t, dir, env)
	for _, v := range []string{"small", strings.Repeat("large", maxSmall)} {
		failures.Store(1)
		if err := put(d, "key", v); !errors.Is(err, ErrFull) {
			t.Errorf("a failed sync gave %v", err)
		}
		for _, body := range []io.Reader{
			strings.NewReader(v[1:]), strings.NewReader(v + "x"),
			io.MultiReader(strings.NewReader(v), iotest.ErrReader(errors.New("bad checksum"))),
		} {
			if _, err := d.Put("key", body, int64(len(v)), nil); err == nil {
				t.Error("a bad body was stored")
			}
		}
		if _, err := d.Put("key", strings.NewReader(v), int64(len(v)), func(Info, bool) bool { return false }); !errors.Is(err, ErrCondition) {
			t.Errorf("a false condition gave %v", err)
		}
	}
	if len(contents(d)) > 0 || spaceUsed(dir) > 0 {
		t.Errorf("%d bytes are left", spaceUsed(dir))
	}
	check(put(d, "key", "works again"))

	failures.Store(2) // Taking the batch back fails too.
	if put(d, "key", "x") == nil || put(d, "key", "y") == nil || must(get(d, "key")) != "works again" {
		t.Error("a log in an unknown state was written to")
	}
}

func TestDeletingMakesRoomOnAFullDisk(t *testing.T) {
	dir, env := t.TempDir(), testEnvironment()
	env.freeSpace = func(string) (int64, error) { return reserve + 2<<20 - spaceUsed(dir), nil }
	d := start(t, dir, env)
	var keys []string
	var err error
	for err == nil && len(keys) < 1000 {
		keys = append(keys, fmt.Sprint(len(keys)))
		err = put(d, keys[len(keys)-1], strings.Repeat("x", 10<<10))
	}
	if !errors.Is(err, ErrFull) {
		t.Fatalf("filling the disk ended in %v", err)
	}
	reader := must(d.Get(keys[1]))
	defer reader.Close()
	check(errors.Join(d.Delete(keys[1:]...), d.reclaim()))
	if used := spaceUsed(dir); used > 2*env.segmentSize {
		t.Errorf("%d bytes are still used", used)
	}
	check(errors.Join(put(d, "more", strings.Repeat("x", maxSmall)), reader.WriteRange(io.Discard, 0, reader.Size)))
	must(get(d, keys[0]))
}

func TestGarbageBehindLiveObjectsIsReclaimedOnceSpaceIsShort(t *testing.T) {
	dir, env := t.TempDir(), testEnvironment()
	free := int64(1 << 40)
	env.freeSpace = func(string) (int64, error) { return free, nil }
	d := start(t, dir, env)
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprint(i))
		check(put(d, keys[i], strings.Repeat("x", 10<<10)))
	}
	check(d.Delete(keys[70:]...))
	before, want := spaceUsed(dir), contents(d)
	if check(d.reclaim()); spaceUsed(dir) != before {
		t.Error("much was copied to free little, with space to spare")
	}
	free = reserve + maxSmall
	if check(d.reclaim()); spaceUsed(dir) > before-3*env.segmentSize || !maps.Equal(contents(d), want) {
		t.Errorf("%d bytes of %d are still used, by %d objects", spaceUsed(dir), before, len(contents(d)))
	}
}

func TestLargeFilesGoWithTheirObjects(t *testing.T) {
	dir, large := t.TempDir(), strings.Repeat("x", maxSmall+1)
	d := must(open(dir, testEnvironment()))
	check(errors.Join(put(d, "replaced", large), put(d, "replaced", large), put(d, "deleted", large), d.Delete("deleted"), d.Close()))
	if ids := must(fileIDs(d.largeDir())); len(ids) != 1 {
		t.Errorf("%d files for one object", len(ids))
	}
	check(os.WriteFile(d.largePath(2), []byte("a crash cut this upload short"), 0o600))
	d = start(t, dir, testEnvironment())
	if ids := must(fileIDs(d.largeDir())); len(ids) != 1 || must(get(d, "replaced")) != large {
		t.Errorf("after a restart, %d files for one object", len(ids))
	}
	if _, err := Open(dir); err == nil {
		t.Error("two stores opened one directory")
	}
}

func TestListingPagesThroughFolders(t *testing.T) {
	d := start(t, t.TempDir(), testEnvironment())
	for _, key := range []string{"s", "t/a", "t/a-", "t/a/1", "t/a/2", "t/b/c/1", "t/c", "u"} {
		check(put(d, key, ""))
	}
	for limit := 1; limit < 7; limit++ {
		var got []string
		for after, more := "", true; more; after = got[len(got)-1] {
			var page []Listed
			page, more = d.List("t/", "/", after, limit)
			for _, item := range page {
				got = append(got, item.Key)
			}
		}
		if want := []string{"t/a", "t/a-", "t/a/", "t/b/", "t/c"}; !slices.Equal(got, want) {
			t.Errorf("%d at a time: got %q", limit, got)
		}
	}
}

func TestALargeObjectIsSyncedAsItGrows(t *testing.T) {
	env, synced := testEnvironment(), int64(0)
	env.sync = func(f *os.File) error {
		if size := must(f.Stat()).Size(); size > maxSmall {
			if size-synced > 2*syncEvery {
				t.Errorf("one sync has %d bytes to write, and the log's would wait behind it", size-synced)
			}
			synced = size
		}
		return nil
	}
	check(put(start(t, t.TempDir(), env), "large", strings.Repeat("x", 3*syncEvery)))
}
