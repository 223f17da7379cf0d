package upload

import (
	"slices"
	"testing"
	"time"
)

// fate is how long a PUT takes, and whether it fails for good.
type fate struct {
	takes time.Duration
	fails bool
}

// solo is one machine, whose PUTs meet the listed fates and after those take 25 ms.
type solo struct {
	*Machine
	t     *testing.T
	clock time.Duration
	fates []fate

	flying  map[time.Duration]Stored
	packs   []int // the size of each
	withLog int   // how many of them ask for a stamp
	sends   []Send
	results map[uint64]Result
	ended   map[uint64]time.Duration
}

// newSolo returns a machine that has timed the store, and has since been idle for a minute.
func newSolo(t *testing.T, budget float64, fates ...fate) *solo {
	s := &solo{
		Machine: New(Config{Self: "self", Budget: budget, OwnPacks: 1}), t: t, clock: time.Minute, fates: fates,
		flying: map[time.Duration]Stored{}, results: map[uint64]Result{}, ended: map[uint64]time.Duration{},
	}
	s.shared.latency = median{25 * ms, 64}
	s.step(HealthChanged{Fit: true})
	return s
}

func (s *solo) step(event Event) {
	for _, effect := range s.Step(s.clock, event) {
		switch e := effect.(type) {
		case Put:
			f, size := fate{takes: 25 * ms}, 0
			if len(s.packs) < len(s.fates) {
				f = s.fates[len(s.packs)]
			}
			for _, part := range e.Parts {
				size += len(part)
			}
			if slices.ContainsFunc(e.Parts, func(part []byte) bool { return len(part) == 0 }) {
				s.withLog++
			}
			at := s.clock + f.takes
			for s.flying[at].Pack != 0 {
				at++
			}
			s.packs, s.flying[at] = append(s.packs, size), Stored{Pack: e.Pack, Object: map[bool]string{false: "pack"}[f.fails]}
		case Send:
			s.sends = append(s.sends, e)
		case Done:
			for _, r := range e.Results {
				if _, twice := s.results[r.ID]; twice {
					s.t.Fatalf("a second result: %+v", r)
				}
				s.results[r.ID], s.ended[r.ID] = r, s.clock-time.Minute
			}
		}
	}
}

func (s *solo) run(d time.Duration) {
	for end := s.clock + d; ; {
		at := s.Next()
		for lands := range s.flying {
			at = min(at, lands)
		}
		if s.clock = min(at, end); at > end {
			return
		}
		if e, ok := s.flying[at]; ok {
			delete(s.flying, at)
			s.step(e)
		} else {
			s.step(Wake{})
		}
	}
}

// write submits a write, and lets 5 ms pass.
func (s *solo) write(id uint64, size int) {
	s.step(Submit{ID: id, Rows: allRows[:size]})
	s.run(5 * ms)
}

func (s *solo) want(id uint64, durable bool, at time.Duration) {
	s.t.Helper()
	if r, ok := s.results[id]; !ok || (r.Object != "") != durable || s.ended[id].Round(ms) != at {
		s.t.Errorf("write %d got %+v (%v) at %v, want durable %v at %v", id, r, ok, s.ended[id], durable, at)
	}
}

func (s *solo) wantPacks(sizes ...int) {
	s.t.Helper()
	if !slices.Equal(s.packs, sizes) {
		s.t.Errorf("packs of %v, want %v", s.packs, sizes)
	}
}

const megabyte = 1 << 20

var slow = fate{takes: sec}

// The other tests here give a write one pack of its own, so that each fate meets a known pack.
func TestWithItsUsualPacksAWriteIsDurableAsSoonAsOneIsStored(t *testing.T) {
	kinds := []fate{{takes: 25 * ms}, slow, {30 * ms, true}, {sec, true}}
	for n := range 1 << (2 * defaultOwnPacks) {
		fates := slices.Repeat([]fate{{30 * ms, true}}, 100)
		for i := range defaultOwnPacks {
			fates[i] = kinds[n>>(2*i)%len(kinds)]
		}
		s := newSolo(t, 0, fates...)
		s.OwnPacks = defaultOwnPacks
		s.write(1, 1000)
		s.run(time.Minute)
		r, answered := s.results[1]
		quick := slices.Contains(fates, kinds[0])
		if durable := r.Object != ""; !answered || durable != (quick || slices.Contains(fates, slow)) {
			t.Errorf("with %v it got %+v (%v)", fates[:defaultOwnPacks], r, answered)
		} else if durable && quick != (s.ended[1] < 50*ms) {
			t.Errorf("with %v it was durable after %v", fates[:defaultOwnPacks], s.ended[1])
		}
	}
}

func TestASlowPutIsOvertakenByTheNextFilesPack(t *testing.T) {
	s := newSolo(t, 0, slow)
	s.write(1, 1000)
	s.write(2, 2000)
	s.run(2 * sec)
	s.want(1, true, 30*ms)
	s.wantPacks(1000, 3000)
	if s.results[2].Offset != 1000 {
		t.Errorf("%+v", s.results[2])
	}
	checkIdle(t, s.Machine)
}

func TestALoneWriteGetsPacksOfItsOwnUnlessRequestsAreShort(t *testing.T) {
	for budget, packs := range map[float64]int{0: 4, 60: 1} {
		s := newSolo(t, budget)
		s.OwnPacks = defaultOwnPacks
		s.write(1, 1000)
		s.run(2 * sec)
		s.want(1, true, 25*ms)
		s.wantPacks(slices.Repeat([]int{1000}, packs)...)
	}
}

func TestASlowPutIsOvertakenWithNoNextWrite(t *testing.T) {
	s := newSolo(t, 0, slow)
	s.write(1, 1000)
	s.run(2 * sec)
	s.want(1, true, 63*ms)
	s.wantPacks(1000, 1000)
}

func TestAFailedPackFailsOnlyFilesWithNoOtherCopyInFlight(t *testing.T) {
	s := newSolo(t, 0, fate{takes: 30 * ms}, fate{5 * ms, true})
	s.write(1, 1000)
	s.write(2, 2000)
	s.run(sec)
	s.want(1, true, 30*ms)
	s.want(2, false, 10*ms)
	s.wantPacks(1000, 3000)
}

func TestAFileFailsWhenItsLastCopyDoes(t *testing.T) {
	s := newSolo(t, 0, fate{10 * ms, true}, fate{25 * ms, true})
	s.write(1, 1000)
	s.write(2, 2000)
	s.run(sec)
	s.want(1, false, 30*ms)
	checkIdle(t, s.Machine)
}

func TestAStoreThatWorkedJustNowGetsMoreAttemptsButNotForEver(t *testing.T) {
	for failures, durable := range map[int]bool{maxAttempts - 1: true, maxAttempts: false} {
		s := newSolo(t, 0, append([]fate{{takes: ms}}, slices.Repeat([]fate{{5 * ms, true}}, failures)...)...)
		s.write(1, 1000)
		s.write(2, 1000)
		s.run(sec)
		if got := s.results[2].Object != ""; got != durable || len(s.packs) != 1+maxAttempts {
			t.Errorf("%d failures: durable %v after %d packs", failures, got, len(s.packs))
		}
		checkIdle(t, s.Machine)
	}
}

func TestWritesThatWaitForAPackFailWithTheFirstThatTimesOut(t *testing.T) {
	s := newSolo(t, 0, slices.Repeat([]fate{{4 * sec, true}}, 100)...)
	for id := range uint64(100) {
		s.write(id, 500_000)
	}
	s.run(5 * sec)
	s.want(99, false, 4*sec)
	checkIdle(t, s.Machine)
}

func TestLargeFilesGoAloneAndOnlySmallOnesRide(t *testing.T) {
	const small, middling, large = 1000, smallRows + 1, megabyte + 1
	s := newSolo(t, 0, slow, slow, slow)
	for id, size := range []int{small, large, middling, small} {
		s.write(uint64(id), size)
	}
	s.wantPacks(small, large, small+middling, 2*small)
	// The middling one is copied once it is late, and the large one never.
	s.run(2 * sec)
	s.wantPacks(small, large, small+middling, 2*small, middling)
}

func TestAFullPackDoesNotWaitToGather(t *testing.T) {
	s := newSolo(t, 0.5)
	for id := range uint64(burst) {
		s.write(id, 1000)
	}
	s.run(90 * ms)
	for id := range uint64(maxPackBytes/megabyte + 1) {
		s.step(Received{From: "peer", Message: &Message{Ids: []uint64{id}, Rows: [][]byte{allRows[:megabyte]}}})
	}
	s.run(25 * ms)
	if len(s.sends) != 1 || s.packs[burst] != maxPackBytes || len(s.packs) != burst+1 {
		t.Errorf("packs of %v", s.packs)
	}
}

// An empty pack would crash the node that sent it.
func TestAPackThatIsDueIsNeverEmpty(t *testing.T) {
	s := newSolo(t, 0, slices.Repeat([]fate{{takes: time.Hour}}, 100)...)
	s.shared.window = maxPacks
	s.write(1, 4)
	s.run(time.Minute)
	// The write never settles, so it is sent as often as it may be.
	s.wantPacks(slices.Repeat([]int{4}, defaultCopies)...)
}

func TestABlockThatHasFilledUpIsStillHedged(t *testing.T) {
	s := newSolo(t, 0, slow)
	const writes = batchBytes/30_000 + 1
	s.step(Received{From: "peer", Message: &Message{Ids: make([]uint64, writes), Rows: slices.Repeat([][]byte{allRows[:30_000]}, writes)}})
	if s.run(100 * ms); len(s.sends) != 1 {
		t.Errorf("%d answers, after packs of %v", len(s.sends), s.packs)
	}
}

func TestEmptyRowsGetAnAnswer(t *testing.T) {
	s := newSolo(t, 0)
	s.shared.latency = median{}
	s.write(1, 0)
	s.run(sec)
	s.want(1, true, 25*ms)
}

func TestPacksInFlightAreBounded(t *testing.T) {
	const quick = 200
	s := newSolo(t, 0, append(make([]fate, quick), slices.Repeat([]fate{{3 * sec, false}}, 200)...)...)
	for id := range uint64(quick + 100) {
		s.write(id, 1000)
	}
	if len(s.flying) != maxPacks {
		t.Errorf("%d packs are in flight to a store that was well", len(s.flying))
	}
	s = newSolo(t, 0, slices.Repeat([]fate{slow}, 100)...)
	for id := range uint64(100) {
		s.write(id, 1000)
	}
	if len(s.flying) != minPacks {
		t.Errorf("%d packs are in flight to a store that has yet to answer", len(s.flying))
	}
}

func TestAnUploaderHoldsOnlySoManyBytes(t *testing.T) {
	s := newSolo(t, 0, slices.Repeat([]fate{slow}, minPacks)...)
	const room = maxWaitingBytes / megabyte
	for id := range uint64(2 * room) {
		s.step(Received{From: "peer", Message: &Message{Ids: []uint64{id}, Rows: [][]byte{allRows[:megabyte]}}})
	}
	if len(s.sends) != room || !s.sends[0].Message.Refused || !s.Busy() {
		t.Errorf("%d were refused", len(s.sends))
	}
	for id := range uint64(5 * room) {
		s.step(Submit{ID: id, Rows: allRows[:megabyte]})
	}
	if len(s.results) != room || s.bulk.waitingBytes != 4*maxWaitingBytes {
		t.Errorf("%d of its own writes failed, and it holds %d bytes", len(s.results), s.bulk.waitingBytes)
	}
	s.run(time.Minute)
	checkIdle(t, s.Machine)
}

func TestAnUnfitNodeRefusesOthersWrites(t *testing.T) {
	s := newSolo(t, 0)
	s.step(HealthChanged{Fit: false})
	s.step(Received{From: "peer", Message: &Message{Ids: []uint64{1}, Rows: [][]byte{allRows[:10]}}})
	if len(s.sends) != 1 || !s.sends[0].Message.Refused || len(s.packs) > 0 {
		t.Errorf("sent %+v and packs of %v", s.sends, s.packs)
	}
}

func TestNothingIsCopiedOnceTheStoreIsGivenUp(t *testing.T) {
	s := newSolo(t, 0, fate{sec, true}, fate{5 * ms, true})
	s.write(1, 1000)
	s.write(2, 2000)
	s.run(2 * sec)
	s.wantPacks(1000, 3000)
}

func TestAPeersSplitsAreBoundedByTheView(t *testing.T) {
	s := newSolo(t, 0)
	s.step(MembersChanged{Addresses: []string{"self", "peer"}})
	s.step(Received{From: "peer", Message: &Message{Ids: []uint64{1}, Rows: [][]byte{allRows[:10]}, Splits: 64}})
	if gap := s.shared.gap(); gap != 2*defaultGap {
		t.Errorf("a gap of %v", gap)
	}
}
