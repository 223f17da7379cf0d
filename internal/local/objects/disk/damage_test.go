package disk

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAFlippedBitInAHeaderCostsNothing(t *testing.T) {
	log := crashed(t)
	for at := 100; at < 100+headerSize+len("b_"); at++ {
		flipped := bytes.Clone(log)
		flipped[at] ^= 1 << (at % 8)
		d := must(openLog(t, flipped))
		if all := contents(d); len(all) != 4 || all["b_"] != strings.Repeat("b", 38) {
			t.Errorf("with a bit of byte %d flipped, the store has %q", at, all)
		}
		check(errors.Join(d.moveLiveRecords(d.segments[0]), d.Close()))
	}
}

func TestDamagedRecordsAreGivenUpOnlyOnRequestAndCostNoOthers(t *testing.T) {
	for _, size := range []int{0, MaxKey, MaxKey + 10, 5000, 70_000} { // The last fills a segment.
		dir, env := t.TempDir(), testEnvironment()
		d := must(open(dir, env))
		check(errors.Join(put(d, "before", ""), put(d, "lost", strings.Repeat("x", size)), put(d, "after", "y"), d.Close()))
		path := filepath.Join(dir, "log", fileName(1))
		log := must(os.ReadFile(path))
		clear(log[headerSize+len("before"):][:headerSize])
		check(os.WriteFile(path, log, 0o600))
		if _, err := open(dir, env); !errors.Is(err, ErrDamaged) {
			t.Fatalf("opening gave %v", err)
		}
		for _, env.acceptLoss = range []bool{true, false} {
			d = must(open(dir, env))
			if got := slices.Sorted(maps.Keys(contents(d))); !slices.Equal(got, []string{"after", "before"}) {
				t.Errorf("after losing %d bytes, the store has %q", size, got)
			}
			check(d.Close())
		}
		if aside := must(filepath.Glob(filepath.Join(dir, "damaged-*"))); len(aside) != 1 || !bytes.Contains(must(os.ReadFile(aside[0])), []byte("lost")) {
			t.Errorf("set aside: %q", aside)
		}
	}
}

func TestAFlippedBitInTheLastBatchIsNotTakenForATornTail(t *testing.T) {
	log := crashed(t)
	for at := 200; at < 200+headerSize+len("c1"); at += 3 {
		flipped := bytes.Clone(log)
		flipped[at] ^= 1 << (at % 8)
		d := must(openLog(t, flipped))
		check(errors.Join(put(d, "next", ""), d.Close()))
		d = must(open(d.dir, testEnvironment()))
		if all := contents(d); len(all) != 5 || all["c1"] != strings.Repeat("b", 38) {
			t.Errorf("with a bit of byte %d flipped, the store has %q", at, all)
		}
		check(d.Close())
	}
}

func TestAFlippedBitInTheLastBatchsBlocksSpoilsOnlyThatObject(t *testing.T) {
	log := crashed(t)
	for at := 200 + headerSize + len("c1"); at < 300; at++ {
		flipped := bytes.Clone(log)
		flipped[at] ^= 1 << (at % 8)
		d := must(openLog(t, flipped))
		listed, _ := d.List("", "", "", 10)
		if _, err := get(d, "c1"); !errors.Is(err, ErrDamaged) || len(listed) != 4 {
			t.Errorf("with a bit of byte %d flipped, the store has %d objects, and that one gives %v", at, len(listed), err)
		}
		check(d.Close())
	}
}

func TestNoDamageIsTakenForATornEndOnceTheLogHasRested(t *testing.T) {
	env, synced := testEnvironment(), make(chan []byte, 100)
	env.markAfter, env.sync = time.Millisecond, func(f *os.File) error {
		if log, err := os.ReadFile(f.Name()); err == nil {
			synced <- log
		}
		return nil
	}
	check(put(start(t, t.TempDir(), env), "key", "some bytes"))
	for {
		select {
		case <-time.After(time.Minute):
			t.Fatal("the log's end is not marked")
		case log := <-synced:
			at := bytes.Index(log, []byte("some bytes"))
			if at < 0 || len(log) < at+headerSize {
				continue
			}
			clear(log[at:][:len("some bytes")])
			d := must(openLog(t, log))
			if _, err := get(d, "key"); !errors.Is(err, ErrDamaged) {
				t.Errorf("the object gives %v", err)
			}
			check(d.Close())
			return
		}
	}
}

func TestATornEndIsKeptForAWhile(t *testing.T) {
	log := crashed(t)
	clear(log[270:290])
	d := must(openLog(t, log))
	if ids := must(fileIDs(d.orphanDir())); len(ids) != 1 || !bytes.Equal(must(os.ReadFile(d.orphanPath(ids[0]))), log[200:]) {
		t.Errorf("it has kept %x", ids)
	}
	check(d.Close())
}
