package upload

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

func FuzzMessage(f *testing.F) {
	var forms []string
	for _, sample := range []*Message{
		{Ids: []uint64{1, 2}, Rows: [][]byte{[]byte("rows"), []byte("more")}, Splits: 3, Load: 8},
		{Ids: []uint64{2}, Refused: true}, {Requests: 2},
		{Ids: []uint64{3, 4}, Object: "packs/00000007/a", Offsets: []int64{0, 2900}, Load: 1 << 20},
		{Ids: []uint64{5}, Rows: [][]byte{{}}, Origin: 2, Stamp: 50, StampEpoch: 7},
	} {
		b := table.Marshal(sample)
		if back, err := table.Unmarshal(b, fromA); err != nil || !proto.Equal(back.Message, sample) {
			f.Fatalf("%v came back as %v: %v", sample, back, err)
		}
		forms = append(forms, hex.EncodeToString(b))
		f.Add(b)
		f.Add(b[:len(b)/2])
	}
	pbtest.Pinned(f, forms)
	pbtest.Fuzz(f, func(r *Received) *Message { return r.Message }, fromA)
}

func fromA(m *Message) (Received, error) { return Receive("a", m) }

// FuzzWhateverDecodes gives any message that the decoder accepts to a machine that waits for one.
func FuzzWhateverDecodes(f *testing.F) {
	f.Add(table.Marshal(&pb.UploadMessage{Ids: []uint64{1, 1}, Rows: [][]byte{nil, {1}}, Splits: 1 << 31, Requests: 1 << 63}))
	f.Add(table.Marshal(&pb.UploadMessage{Ids: []uint64{1, 1}, Object: "a", Offsets: []int64{0, 1}, Load: -1}))
	f.Add(table.Marshal(&pb.UploadMessage{Ids: []uint64{1}, Object: "a"}))
	f.Fuzz(func(t *testing.T, input []byte) {
		received, err := table.Unmarshal(input, fromA)
		if err != nil {
			return
		}
		s := newSolo(t, 60)
		s.step(MembersChanged{Addresses: []string{"a", "self"}})
		s.write(1, 10)
		s.step(received)
		s.run(time.Minute)
		checkIdle(t, s.Machine)
	})
}

// FuzzCluster plays pairs of bytes as writes and faults. Whatever they are, each write must get
// one result, a durable one must be where that says, and in the end the nodes must hold nothing.
func FuzzCluster(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		script := make([]byte, 300)
		for i := range script {
			script[i] = byte(random.Uint32())
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		if len(script) < 2 || len(script) > 1000 {
			return
		}
		c := newCluster(t, 1+int(script[0]%6), []float64{0, 0, 1, 60}[script[1]%4], cloud)
		for ; len(script) >= 2; script = script[2:] {
			play(c, script[0], int(script[1]))
		}
		c.run(2 * time.Minute)
		c.finish()
	})
}

func play(c *cluster, op byte, arg int) {
	n := c.nodes[arg%len(c.nodes)]
	switch op % 20 {
	case 0:
		c.store = []store{cloud, s3, steady(ms), throttled(10), narrow(100 * ms), hungUntil(c.now + 5*sec)}[arg%6]
	case 1:
		c.loss, c.repeats = float64(arg%4)/4, float64(arg/4%4)/4
	case 2:
		n.pausedUntil = c.now + time.Duration(arg)*10*ms
	case 3:
		n.storeless, n.draining, n.lag = arg&24 == 0, arg&96 == 0, time.Duration(arg/128)*200*ms
	case 4:
		if arg < 32 {
			c.kill(n)
		}
	case 5:
		c.announce()
	case 6: // One node has a view of its own, which it may not be in.
		var addresses []string
		for i, member := range c.nodes {
			if arg>>(i+2)&1 != 0 {
				addresses = append(addresses, member.Self)
			}
		}
		c.on(n, 0, func() { c.step(n, MembersChanged{Addresses: addresses}) })
	case 7:
		c.on(n, 0, func() { c.step(n, Abandon{}) })
	case 8, 9:
		c.run(time.Duration(arg*arg) * 20 * time.Microsecond)
	case 10, 11, 12:
		c.run(time.Duration(arg) * 50 * time.Microsecond)
	case 13:
		for range arg / 4 {
			c.submit(n, 1<<20)
		}
	case 14, 15:
		c.submit(n, 1+arg*arg*100)
	default:
		c.submit(n, 1+arg)
	}
}
