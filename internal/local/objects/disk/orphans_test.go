package disk

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestLargeObjectsOutliveAStartWithTheirLogMissingOrOld(t *testing.T) {
	dir, saved, large := t.TempDir(), t.TempDir(), strings.Repeat("x", maxSmall+1)
	d := must(open(dir, testEnvironment()))
	check(put(d, "small", "x"))
	check(os.CopyFS(filepath.Join(saved, "old"), os.DirFS(d.logDir())))
	check(errors.Join(put(d, "large", large), d.Close(), os.Rename(d.logDir(), filepath.Join(saved, "right"))))

	if wrong, err := open(dir, testEnvironment()); err == nil {
		t.Error("it started without its log")
		check(wrong.Close())
	}
	for _, log := range []string{"old", "right"} {
		check(errors.Join(os.RemoveAll(d.logDir()), os.Rename(filepath.Join(saved, log), d.logDir())))
		d = must(open(dir, testEnvironment()))
		check(d.expireOrphans())
		if got, err := get(d, "large"); log == "right" && got != large {
			t.Errorf("with the right log back, the object gives %v", err)
		}
		check(d.Close())
	}
}

func TestLargeFilesThatNoRecordNamesGoAfterADayAndDeletedOnesAtOnce(t *testing.T) {
	dir, longAgo := t.TempDir(), time.Now().Add(-orphansKept-time.Minute)
	d := must(open(dir, testEnvironment()))
	check(put(d, "deleted", strings.Repeat("x", maxSmall+1)))
	deleted := must(fileIDs(d.largeDir()))[0]
	check(errors.Join(d.Delete("deleted"), d.Close()))
	for _, id := range []uint64{deleted, 2} { // as a crash would leave them
		check(errors.Join(os.WriteFile(d.largePath(id), nil, 0o600), os.Chtimes(d.largePath(id), longAgo, longAgo)))
	}
	d = start(t, dir, testEnvironment())
	check(d.expireOrphans())
	if large, orphans := must(fileIDs(d.largeDir())), must(fileIDs(d.orphanDir())); len(large) != 0 || len(orphans) != 1 || orphans[0] != 2 {
		t.Fatalf("the large files are %v, and the orphans %v", large, orphans)
	}
	check(errors.Join(os.Chtimes(d.orphanPath(2), longAgo, longAgo), d.expireOrphans()))
	if orphans := must(fileIDs(d.orphanDir())); len(orphans) != 0 {
		t.Errorf("%v are still there", orphans)
	}
}

func TestAFullDiskTakesEmptyObjects(t *testing.T) {
	for free, want := range map[int64]error{reserve - 1: nil, lastReserve - 1: ErrFull} {
		env := testEnvironment()
		env.freeSpace = func(string) (int64, error) { return free, nil }
		d := start(t, t.TempDir(), env)
		if empty, other := put(d, "empty", ""), put(d, "other", "x"); !errors.Is(empty, want) || !errors.Is(other, ErrFull) {
			t.Errorf("with %d bytes free, an empty object gave %v and another %v", free, empty, other)
		}
	}
}
