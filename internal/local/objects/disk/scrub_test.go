package disk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const secret = "Qx7-Kw9-Zp3"

func copiesOfSecret(d *Disk) (n int) {
	for _, name := range must(filepath.Glob(filepath.Join(d.logDir(), "*"))) {
		n += bytes.Count(must(os.ReadFile(name)), []byte(secret))
	}
	return n
}

func TestDeadObjectsAreOverwrittenAndNoOthers(t *testing.T) {
	dir, env := t.TempDir(), testEnvironment()
	p := &platter{files: map[string][]byte{}, names: map[string][]string{}}
	env.sync = p.sync
	d := start(t, dir, env)
	afterPowerCut := func() *Disk {
		after := t.TempDir()
		p.restore(dir, after)
		return start(t, after, testEnvironment())
	}
	// So much stays alive around them that no segment is worth reclaiming.
	for i := range 20 {
		check(errors.Join(put(d, fmt.Sprint("live", i), strings.Repeat("x", 20<<10)), put(d, fmt.Sprint("dead", i), secret)))
	}
	reader := must(d.Get("dead0"))
	for i := range 10 {
		check(errors.Join(d.Delete(fmt.Sprint("dead", i)), put(d, fmt.Sprint("dead", 10+i), "replaced")))
	}
	want := contents(d)

	early := afterPowerCut()
	if check(early.scrub()); copiesOfSecret(early) != 0 || !maps.Equal(contents(early), want) {
		t.Errorf("a store that died before it could scrub still has %d copies", copiesOfSecret(early))
	}

	check(errors.Join(d.reclaim(), d.scrub()))
	var read strings.Builder
	if err := reader.WriteRange(&read, 0, reader.Size); err != nil || read.String() != secret || copiesOfSecret(d) != 1 {
		t.Errorf("a reader got %q and %v, and %d copies are left beside its own", &read, err, copiesOfSecret(d)-1)
	}
	reader.Close()
	check(d.scrub())
	if late := afterPowerCut(); copiesOfSecret(late) != 0 || !maps.Equal(contents(late), want) || !maps.Equal(contents(d), want) {
		t.Errorf("%d copies and %d objects of %d are left", copiesOfSecret(late), len(contents(late)), len(want))
	}
}

func TestScrubbingTheLastBatchIsNotTakenForATornTail(t *testing.T) {
	d := start(t, t.TempDir(), testEnvironment())
	check(put(d, "a", secret))
	replacement, _ := parseRecord(must(os.ReadFile(d.segments[0].file.Name())), 1, 0)
	kept := replacement
	kept.key = "kept"
	check(errors.Join(d.submit([]change{{record: replacement}, {record: record{kind: tombstone, key: "a"}}, {record: kept}}), d.scrub()))
	recovered := must(openLog(t, must(os.ReadFile(d.segments[0].file.Name()))))
	defer recovered.Close()
	if got := contents(recovered); copiesOfSecret(d) != 1 || !maps.Equal(got, map[string]string{"kept": secret}) {
		t.Errorf("the log has %d copies, and the objects %v", copiesOfSecret(d), got)
	}
}
