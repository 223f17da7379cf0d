package upload

import (
	"fmt"
	"testing"
)

const peakDay = 100_000.0 / harrowgate

func TestTwoUploadersCarryThePeakDayAndItsBurst(t *testing.T) {
	for _, want := range []struct{ times, packs float64 }{{1, 255}, {2, 360}} {
		t.Run(fmt.Sprint(want.times), func(t *testing.T) {
			t.Parallel()
			c, l := newCluster(t, 12, 0, s3), load{times: want.times * peakDay, peak: true}
			for _, n := range c.nodes {
				n.SetMemory(8 << 30)
			}
			c.measure(load{times: 10, lanes: true}, 10*sec)
			c.measure(l, 3*sec)
			f := c.measure(l, 3*sec)
			c.expect(f, f.uploaders() == 2 && f.waitInOrder(0.99) <= 105*ms && f.packRate() <= want.packs && f.copies() <= 4)
		})
	}
}
