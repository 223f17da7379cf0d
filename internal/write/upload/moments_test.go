package upload

import "testing"

func TestASlowMomentOfTheStoreLeavesWritesWithTheirUploader(t *testing.T) {
	c := newCluster(t, 12, 0, s3)
	c.run(20 * sec)
	c.measure(once, 8*sec)
	before := c.nodes[0].shared.spare.share
	f := c.measure(once, 3*sec) // The slow moment is at 30 s.
	elsewhere := 0
	for _, w := range f.stored {
		if w.uploader != c.nodes[0].Self {
			elsewhere++
		}
	}
	t.Logf("a second uploader won %d writes", elsewhere)
	c.expect(f, f.wait(1) > 150*ms && elsewhere < 20 && c.nodes[0].shared.spare.share >= before)
}
