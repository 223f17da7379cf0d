package admission

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

const (
	ms  = time.Millisecond
	sec = time.Second

	maxWrites  = 16384
	floodQueue = 48
)

// model is a Gate in front of a store and a holder, which finish writes in order. It moves
// a millisecond at a time.
type model struct {
	Gate
	now      time.Time
	admitted []*Write // the writes in progress
	refused  []*Write // those that Screen has refused and not yet forgiven

	capacity int           // writes a millisecond
	latency  time.Duration // the least that one takes
	bunch    time.Duration // if set, writes finish only this often
	unread   time.Duration
	credit   int
}

func newModel(capacity int, latency time.Duration) *model {
	return &model{Gate: NewGate(0), now: time.Unix(1e9, 0), capacity: capacity, latency: latency}
}

type outcome struct {
	finished int
	longest  time.Duration
	refused  map[string]int // by the client's first letter
}

// run offers the writes of these clients in each millisecond.
func (m *model) run(length time.Duration, clients func() []string) outcome {
	o := outcome{refused: map[string]int{}}
	for range length / ms {
		m.now, m.credit = m.now.Add(ms), m.credit+m.capacity
		if m.bunch == 0 || m.now.UnixMilli()%m.bunch.Milliseconds() == 0 {
			for ; m.credit > 0 && len(m.admitted) > 0 && m.now.Sub(m.admitted[0].began) >= m.latency; m.credit-- {
				took := m.now.Sub(m.admitted[0].began)
				m.Release(m.now, m.admitted[0], true)
				m.admitted, o.finished, o.longest = m.admitted[1:], o.finished+1, max(o.longest, took)
			}
			m.credit = 0
		}
		for ; len(m.refused) > 0 && m.now.Sub(m.refused[0].began) > queueTime; m.refused = m.refused[1:] {
			m.Forgive(m.refused[0].Client)
		}
		for _, client := range clients() {
			before := m.room.Total()
			if w := offer(&m.Gate, m.now, m.unread, client, 100); w == nil {
				if m.room.Total() > before {
					m.refused = append(m.refused, &Write{Hold: writeOf(client).Hold, began: m.now})
				}
				o.refused[client[:1]]++
			} else {
				m.admitted = append(m.admitted, w)
			}
		}
	}
	return o
}

// offer returns nil if the write is refused. A client is a token, or "token/table". Pacing is left out, so
// that the other rules are seen to hold without it.
func offer(g *Gate, now time.Time, unread time.Duration, client string, bytes int64) *Write {
	w := writeOf(client)
	if g.Screen(now, unread, w.Client) != nil || g.Admit(w, bytes) != nil {
		return nil
	}
	g.Begin(now, w)
	return w
}

func writeOf(client string) *Write {
	token, table, _ := strings.Cut(client, "/")
	return &Write{Hold: limit.Hold{Client: limit.Client{Token: token, Table: table}}}
}

// flood is one client that sends n writes a millisecond.
func flood(n int) func() []string {
	clients := make([]string, n)
	for i := range clients {
		clients[i] = "flood"
	}
	return func() []string { return clients }
}

func TestAFloodKeepsTheRateAndTheWaitAndLeavesNothingBehind(t *testing.T) {
	for _, bunch := range []time.Duration{0, 500 * ms} {
		m := newModel(2, 50*ms)
		m.bunch = bunch
		m.run(3*sec, flood(1))
		if o := m.run(6*sec, flood(6)); o.longest > 5*sec {
			t.Errorf("bunches of %v: a write waited %v as the flood began", bunch, o.longest)
		}
		if o := m.run(10*sec, flood(6)); o.finished < 18000 || o.longest > 700*ms+3*bunch {
			t.Errorf("bunches of %v: in the flood: %+v", bunch, o)
		}
		m.run(2*sec, flood(1))
		if o := m.run(3*sec, flood(1)); len(o.refused) > 0 || o.longest > 60*ms+bunch {
			t.Errorf("bunches of %v: after the flood: %+v", bunch, o)
		}
	}
}

func TestSlowIsNotOverloaded(t *testing.T) {
	for name, slow := range map[string]func(*model){
		"a slow store":         func(m *model) { m.latency = 1500 * ms },
		"a store turning slow": func(m *model) { m.run(5*sec, flood(3)); m.latency = 800 * ms },
		"a PUT every second":   func(m *model) { m.queue.slack, m.bunch = 2*sec, sec },
	} {
		m := newModel(10, 50*ms)
		slow(m)
		if o := m.run(30*sec, flood(3)); len(o.refused) > 0 {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

func TestAnUnevenStoreIsNotOverloadedWhenTheLoadRises(t *testing.T) {
	for seed := range uint64(20) {
		m, random, refused := newModel(1000, 300*ms), rand.New(rand.NewPCG(seed, 0)), 0
		m.run(2*sec, func() []string { return flood(int(m.now.UnixMilli() % 20 / 19))() })
		for range 60 {
			m.latency = 200*ms + time.Duration(random.Int64N(int64(900*ms)))
			refused += m.run(300*ms, flood(1)).refused["f"]
		}
		if refused > 0 {
			t.Errorf("seed %d: %d writes were refused", seed, refused)
		}
	}
}

// Until it has seen writes finish, the node cannot tell this from a store that is overloaded.
func TestAStoreThatTurnsVerySlowIsLearnt(t *testing.T) {
	m := newModel(10, 50*ms)
	m.run(5*sec, flood(3))
	m.latency = 1800 * ms
	m.run(20*sec, flood(3))
	if o := m.run(10*sec, flood(3)); len(o.refused) > 0 {
		t.Errorf("%+v", o)
	}
}

func TestAStallOfASecondIsRiddenOut(t *testing.T) {
	m := newModel(20, 50*ms)
	m.run(5*sec, flood(3))
	m.capacity = 0
	stall := m.run(sec, flood(3))
	m.capacity = 20
	if after := m.run(5*sec, flood(3)); len(stall.refused)+len(after.refused) > 0 {
		t.Errorf("%+v, then %+v", stall, after)
	}
}

func TestAHandoverIsRiddenOutButNoLongerStall(t *testing.T) {
	for _, left := range []int{0, 1} { // Other groups' writes may go on finishing.
		m := newModel(20, 50*ms)
		m.run(5*sec, flood(3))
		m.capacity = left
		stall := m.run(3*sec, flood(4)) // A lost node's clients come too.
		m.capacity = 20
		if after := m.run(5*sec, flood(4)); len(stall.refused)+len(after.refused) > 0 {
			t.Errorf("with %d: %+v, then %+v", left, stall, after)
		}
		m.capacity = left
		if m.run(5*sec, flood(3)); len(m.run(sec, flood(3)).refused) == 0 || m.writes >= maxWrites {
			t.Errorf("with %d: none was refused after a stall of 5 s, or only for want of room", left)
		}
	}
}

func TestOnlyTheTokenThatFloodsIsRefused(t *testing.T) {
	for _, unread := range []time.Duration{0, 200 * ms} {
		m, depot := newModel(5, 50*ms), 0
		usual := func() []string {
			depot++
			return []string{"busy", "depot" + strconv.Itoa(depot%30000)}
		}
		m.run(3*sec, usual)
		m.unread = unread
		o := m.run(40*sec, func() []string { return append(usual(), flood(10)()...) })
		if o.refused["f"] < 200_000 || len(o.refused) > 1 {
			t.Errorf("with requests unread for %v, refused %v", unread, o.refused)
		}
	}
}

func TestAQueueToBeReadIsRefusedOnceItIsLongButNeverWholly(t *testing.T) {
	m := newModel(100, 50*ms)
	m.run(sec, flood(8))
	m.unread = 120 * ms
	if o := m.run(sec, flood(8)); len(o.refused) > 0 {
		t.Errorf("a burst: %+v", o)
	}
	m.unread = 3*sec - ms
	if o := m.run(sec, flood(8)); len(o.refused) > 0 {
		t.Errorf("a standing queue: %+v", o)
	}
	for _, m.unread = range []time.Duration{3 * sec, 5 * sec} {
		// It still keeps floodQueue writes in progress, which take 50 ms each.
		if o := m.run(sec, flood(8)); o.refused["f"] != 8000-20*floodQueue {
			t.Errorf("a queue of %v: %+v", m.unread, o)
		}
	}
	m.run(sec, flood(0))
	for range 2 * floodQueue {
		if offer(&m.Gate, m.now, m.unread, "flood", 100) == nil && m.writes < floodQueue {
			t.Fatalf("refused with only %d writes in progress", m.writes)
		}
	}
}

func TestOnlyTheTableThatIsFloodedIsRefused(t *testing.T) {
	m, n := newModel(5, 50*ms), 0
	usual := func() []string {
		n++
		return []string{"one/hot", "one/" + strconv.Itoa(n%400)}
	}
	m.run(3*sec, usual)
	refused := 0
	for range 10 * sec / ms {
		if o := m.run(ms, usual); len(o.refused) > 0 {
			t.Fatal("a write to another table of the same token was refused")
		}
		for range 10 {
			if w := offer(&m.Gate, m.now, 0, "one/flooded", 100); w != nil {
				m.admitted = append(m.admitted, w)
			} else {
				refused++
			}
		}
	}
	if refused < 50_000 {
		t.Errorf("only %d of the flood were refused", refused)
	}
}

// fill admits writes until one is refused.
func fill(t *testing.T, g *Gate, now time.Time, bytes int64) (writes []*Write) {
	t.Helper()
	for {
		w := offer(g, now, 0, "flood", bytes)
		if w == nil {
			return writes
		}
		if writes = append(writes, w); len(writes) > maxWrites {
			t.Fatal("the gate has no bound")
		}
	}
}

// finishing returns a gate whose writes have been landing at once, so many a second, for a second.
func finishing(t *testing.T, rate int) (g Gate, now time.Time) {
	g, now = NewGate(0), time.Unix(1e9, 0)
	for i := range rate + 1 {
		w := offer(&g, now, 0, "flood", 100)
		if w == nil {
			t.Fatal("refused")
		}
		if g.Release(now, w, i < rate); i < rate {
			now = now.Add(sec / time.Duration(rate))
		}
	}
	return g, now
}

func TestGateTakesABurstButNoStandingQueue(t *testing.T) {
	used, now := finishing(t, 1)
	for name, g := range map[string]*Gate{"new": new(NewGate(0)), "used": &used} {
		burst := fill(t, g, now, 100)
		if len(burst) != maxWrites {
			t.Fatalf("a %s gate took %d of a burst, want %d", name, len(burst), maxWrites)
		}
		// One that lands shows a new gate that the store is not slow. If all did, the node would rightly count as fast.
		for i, w := range burst[192-10:] {
			g.Release(now, w, name == "new" && i == 0)
		}
		if more := fill(t, g, now.Add(250*ms), 100); len(more) != 10 {
			t.Fatalf("after the burst's time a %s gate took %d more, want 10", name, len(more))
		}
	}
}

// A node that has finished no write cannot yet tell a queue from a slow store.
func TestANewGateTakesNoStandingQueueOnceASlowStoreWouldHaveAnswered(t *testing.T) {
	g, now := NewGate(0), time.Unix(1e9, 0)
	for _, w := range fill(t, &g, now, 100)[192:] {
		g.Release(now, w, false)
	}
	for wait := 250 * ms; wait <= 2750*ms; wait += 250 * ms {
		if refused := g.Screen(now.Add(wait), 0, writeOf("flood").Client) != nil; refused != (wait == 2750*ms) {
			t.Fatalf("after %v: refused is %v", wait, refused)
		}
	}
}

func TestGateLetsInMoreOnAFasterNode(t *testing.T) {
	const rate = 5000
	g, now := finishing(t, rate)
	for _, w := range fill(t, &g, now, 100)[1024:] {
		g.Release(now, w, false)
	}
	fill(t, &g, now.Add(250*ms), 100)
	if got, want := g.writes, rate*400/1000; got != want {
		t.Fatalf("%d writes in progress, want %d", got, want)
	}
}

func TestTheWritesInProgressAreBounded(t *testing.T) {
	g := NewGate(0)
	if n := len(fill(t, &g, time.Now(), 100)); n != maxWrites {
		t.Fatalf("took %d writes, want %d", n, maxWrites)
	}
}

func TestOneClientCannotTakeAllTheRoom(t *testing.T) {
	for _, size := range []int64{100, 16 << 10, 200 << 10, 1 << 20} {
		g, now := NewGate(0), time.Now()
		fill(t, &g, now, size)
		if err := g.Admit(writeOf("bulky"), 1<<20); err != nil {
			t.Errorf("a large write beside a flood of %d bytes each: %v", size, err)
		}
		others := 0
		for g.Admit(writeOf(strconv.Itoa(others)), 4<<10) == nil {
			others++
		}
		if others < 1000 || g.writes > maxWrites+2048 || g.room.Total() > 72<<20 {
			t.Errorf("beside a flood of %d bytes each, %d others fit: %d writes, %d bytes", size, others, g.writes, g.room.Total())
		}
	}
}

func TestLargeBodiesLeaveRoomForSmallOnes(t *testing.T) {
	g, now := NewGate(0), time.Now()
	fill(t, &g, now, 1<<20)
	if small := len(fill(t, &g, now, 16<<10)); small < 1000 {
		t.Fatalf("only %d small writes fit beside a backlog", small)
	}
}

func TestTheClientsRememberedAreBounded(t *testing.T) {
	g, now := NewGate(0), time.Now()
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range 1 << 17 {
		g.Release(now, offer(&g, now, 0, strconv.Itoa(i)+"/"+strconv.Itoa(i), 100), true)
	}
	runtime.GC()
	if runtime.ReadMemStats(&after); after.HeapAlloc > before.HeapAlloc+1<<18 || g.writes > 0 {
		t.Fatalf("clients that hold nothing take %d bytes", after.HeapAlloc-before.HeapAlloc)
	}
}

// BenchmarkWrite is all that the account does for one write, with 30,000 tokens on 400 tables.
func BenchmarkWrite(b *testing.B) {
	a := New(0, 0)
	writes := make([]*Write, 30000)
	for i := range writes {
		writes[i] = writeOf(strings.Repeat("t", 60) + strconv.Itoa(i) + "/table" + strconv.Itoa(i%400))
	}
	for i := 0; b.Loop(); i++ {
		w := writes[i%len(writes)]
		if a.Screen(w.Client) != nil || a.Admit(w, 5000) != nil || a.Begin(b.Context(), w) != nil {
			b.Fatal("refused")
		}
		a.Release(writes[(i+len(writes)-180)%len(writes)], true)
	}
}

// A node takes 500 writes a second, and then none finishes for 8 s. A holder says only after a second that a write is early.
func TestWritesThatAreTooNewToBeKnownAsEarlyAreNoQueue(t *testing.T) {
	const rate = 500
	for mostEarly, wantRefusals := range map[int]bool{8 * rate: false, rate: true} {
		g, now := finishing(t, rate)
		refused := false
		for n := range 8 * rate {
			g.Observe(min(max(n-rate, 0), mostEarly), false)
			now = now.Add(sec / rate)
			refused = offer(&g, now, 0, "flood", 100) == nil || refused
		}
		if refused != wantRefusals {
			t.Errorf("with up to %d early writes, refused is %v", mostEarly, refused)
		}
	}
}

func TestWritesThatWaitForAnEarlierOneAreNoQueue(t *testing.T) {
	const waiting = 1000
	for _, early := range []int{0, waiting} {
		g, now := finishing(t, 1)
		for range waiting {
			offer(&g, now, 0, "flood", 100)
		}
		g.Observe(early, false)
		if refused := offer(&g, now.Add(250*ms), 0, "flood", 100) == nil; refused != (early == 0) {
			t.Errorf("with %d of %d writes waiting for an earlier one, refused is %v", early, waiting, refused)
		}
	}
}

func TestALargerNodeTakesMoreWritesAtOnce(t *testing.T) {
	tuning.FindMemory(2 * tuning.LeastMemory)
	defer tuning.FindMemory(tuning.LeastMemory)
	g, n := NewGate(0), 0
	for n <= 2*maxWrites && g.Admit(&Write{Hold: limit.Hold{Client: limit.Client{Token: fmt.Sprint(n), Table: fmt.Sprint(n)}}}, 100) == nil {
		n++
	}
	if n != 2*maxWrites {
		t.Fatalf("took %d writes, want %d", n, 2*maxWrites)
	}
}

func TestARequestOfManyWritesIsRefusedOnlyForAnOverloadThatItFinds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New(0, 0)
		send := func() (taken []*Write) {
			screen := a.Screener()
			for range 5000 { // None lands meanwhile.
				w := writeOf("gateway")
				if screen(w.Client) != nil || a.Admit(w, 100) != nil {
					break
				}
				taken = append(taken, w)
				time.Sleep(ms)
			}
			return taken
		}
		first := send()
		if second := send(); len(first) != 5000 || len(second) != 0 {
			t.Errorf("took %d writes, and then %d", len(first), len(second))
		}
		for _, w := range first {
			a.Release(w, false)
		}
		if third := send(); len(third) != 5000 {
			t.Errorf("took %d writes once the node was idle again", len(third))
		}
	})
}

func TestRefusedClientsThatComeBackFromARestAreNoNewBurst(t *testing.T) {
	g, now := finishing(t, 1)
	for range minQueue {
		offer(&g, now, 0, "flood", 100)
	}
	for range 100 {
		now = now.Add(100 * ms)
		if c := writeOf("flood").Client; g.Screen(now, 0, c) != nil {
			g.Forgive(c)
		}
	}
	if more := fill(t, &g, now.Add(2*sec), 100); len(more) > 0 {
		t.Errorf("after 10 s of refusals and a rest of 2 s, it took %d more writes", len(more))
	}
}

// Each node of a rolling restart brings the others such an excess.
func TestShortExcessesDoNotAddUpToALongOverload(t *testing.T) {
	g, now := finishing(t, 1)
	for range minQueue {
		offer(&g, now, 0, "flood", 100)
	}
	refusedAtOnce := func(length time.Duration) (refused bool) {
		for began := now; now.Sub(began) < length; now = now.Add(100 * ms) {
			if c := writeOf("flood").Client; g.Screen(now, 0, c) != nil {
				g.Forgive(c)
				refused = refused || now.Equal(began)
			}
		}
		now = now.Add(3 * sec)
		return refused
	}
	refusedAtOnce(20 * sec)
	if !refusedAtOnce(500 * ms) {
		t.Error("a long overload was forgotten after 3 s")
	}
	for range 3 {
		refusedAtOnce(500 * ms)
	}
	if refusedAtOnce(500 * ms) {
		t.Error("17 s after the overload, a burst is still refused at once")
	}
}

func TestABunchFromAThrottledStoreLetsNoLargerOneIn(t *testing.T) {
	g, now := finishing(t, 100)
	g.Observe(0, true)
	const bunch = 2000
	for range bunch {
		g.Release(now, offer(&g, now, 0, "flood", 100), true)
	}
	now = now.Add(250 * ms)
	for _, w := range fill(t, &g, now, 100)[minQueue:] {
		g.Release(now, w, false)
	}
	if fill(t, &g, now.Add(250*ms), 100); g.writes > bunch/4 {
		t.Errorf("%d writes are in progress", g.writes)
	}
}
