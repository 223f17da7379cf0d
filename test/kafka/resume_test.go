package kafka

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/turntable-db/turntable/test/cluster"
)

// The restored table knows an earlier end of the stream, and the producer will never send what lay between.
func TestAProducerGoesOnAfterARestoreThatLostSomeOfItsBatches(t *testing.T) {
	s := start(t, 1)
	dir, info := s.Config().Dir, s.Info()
	backup := filepath.Join(t.TempDir(), "backup")
	command := func(args ...string) {
		if out, err := exec.Command(cluster.Binary(t), append(args, "--dir", dir)...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", args[0], err, out)
		}
	}
	c := s.connect(0)
	id := c.newID()
	c.send(batch(id, 0, 0, 0)).expect(ok)
	command("backup", backup)
	c.send(batch(id, 0, 1, 1)).expect(ok)
	s.Kill("node-1")
	s.EmptyCatalog()
	s.LoseVersionLog()
	command("restore", backup, "--failed-at", "1h", "--accept-loss", "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint,
		"--secret-file", filepath.Join(dir, "secret"))
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")

	c = s.connect(0)
	c.send(batch(id, 0, 2, 2)).expect(retry)
	c.send(batch(id, 0, 2, 2), batch(id, 0, 3, 3)).expect(ok, ok)
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok)
	s.connect(0).send(batch(id, 0, 2, 2), batch(id, 0, 3, 3)).expect(ok, ok)
	s.expectRows(0, 2, 3)

	log, err := os.ReadFile(filepath.Join(dir, "logs", "node-1.log"))
	s.must(err)
	if gaps := regexp.MustCompile(`gone on past.*`).FindAll(log, -1); len(gaps) != 1 || !regexp.MustCompile(`missing_from\W+0\.1\W+missing_before\W+0\.2`).Match(gaps[0]) {
		t.Errorf("the gap was logged as %q", gaps)
	}
}

// Such a producer was once asked to repeat its first batch on every connection, and so never got any further.
func TestAnOldProducerThatReconnectsAfterEveryErrorGoesOn(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=100ms")
	id := s.connect(0).newID()
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok)
	s.awaitForgetting()
	s.connect(0).send(batch(id, 0, 1, 1)).expect(ok)
	s.connect(0).send(batch(id, 0, 1, 1)).expect(ok)
	s.connect(0).send(batch(id, 0, 3, 3)).expect(afterGap)
	s.expectRows(0, 1)
}
