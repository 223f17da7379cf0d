package machine

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

var nextHistory = table.History{Number: 1, Random: 9}

// unconfirmed has a write that has landed at revision 50, and a read of that, and their stamp is durable.
func unconfirmed() (l *lone, read *Attempt) {
	l, read = forwarded(table.Append), &Attempt{Stamp: 50}
	l.slowToConfirm = true
	l.useThePeer()
	l.hear(commit.Landed)
	l.step(read)
	l.peerStores(l.lastRequest(), 50)
	return l, read
}

func TestAStampCountsOnlyOnceTheCatalogHasConfirmedIt(t *testing.T) {
	l, _ := unconfirmed()
	l.step(Confirmed{Confirm: logged[Confirm](l)[0], Failed: true})
	check(t, len(l.answered) == 0 && l.Stamped() == 0, "it counts before")
	l.wait(member.TickInterval)
	check(t, len(logged[Confirm](l)) == 2 && len(logged[upload.Put](l)) == 0, "it does not just ask again")
	l.step(Confirmed{Confirm: logged[Confirm](l)[1]})
	check(t, len(l.answered) == 2 && l.answered[0].Result.Outcome == commit.Landed && l.Stamped() == 50, "it does not count")
}

func TestConfirmationsThatHangAreBounded(t *testing.T) {
	l, read := unconfirmed()
	l.wait(stampWait)
	check(t, len(logged[Confirm](l)) == maxConfirms && read.Result.Outcome == commit.Unknown, "they are not")
}

func TestWhatANewHistoryHasForgottenIsNeverTold(t *testing.T) {
	l, read := unconfirmed()
	l.step(table.Lineage{{History: nextHistory, Revision: 49}})
	l.step(Confirmed{Confirm: logged[Confirm](l)[0]})
	check(t, len(l.answered) == 2 && l.answered[0].Result.Outcome == commit.Unknown && read.Result.Outcome == commit.Unknown && l.Stamped() == 0, "it is")

	l.log = nil
	l.step(&Attempt{Entry: l.answered[0].Entry})
	l.hear(commit.Landed)
	check(t, len(l.answered) == 2 && l.lastRequest() == nil, "a result from the forgotten history is believed")
	l.step(upload.Received{From: "peer", Message: &upload.Message{Ids: []uint64{1}, Rows: [][]byte{{}}, Origin: 2, Stamp: 50}})
	check(t, logged[upload.Put](l)[0].Stamp == 0, "it stamps a forgotten swap")
}

func TestWhatANewHistoryHasKeptNeedsAStampOfThatHistory(t *testing.T) {
	l, _ := unconfirmed()
	l.step(table.Lineage{{History: nextHistory, Revision: 50}})
	l.step(Confirmed{Confirm: logged[Confirm](l)[0]})
	l.clock = l.Next() // An origin leaves a gap between its requests.
	l.step(commit.Wake{})
	request := l.lastRequest()
	check(t, len(l.answered) == 0 && table.HistoryFromProto(request.History) == nextHistory, "it asks for none")
	l.slowToConfirm = false
	object := table.StampedIn(table.PackPrefixOf(1)+"b", 50, nextHistory)
	l.step(upload.Received{From: "peer", Message: &upload.Message{Ids: request.Ids, Offsets: []int64{0}, Object: object}})
	check(t, len(l.answered) == 2 && l.answered[0].Result.Outcome == commit.Landed, "it is not acknowledged")
}

func TestAMessageThatOvertakesItsHistoryWaitsForIt(t *testing.T) {
	l, early := newPair(), claim(2, 1)
	early.History = nextHistory
	l.step(early)
	check(t, len(logged[Send](l)) == 0, "it does not wait")
	l.step(table.Lineage{{History: nextHistory}})
	check(t, len(logged[Send](l)) > 0 && logged[Send](l)[0].History == nextHistory, "it is lost")
}

// swapsFor answers a holder's calls, and returns the swaps that it makes.
func (l *lone) swapsFor() (swaps []*table.Swap) {
	for i := 0; i < len(l.log); i++ {
		if s, ok := l.log[i].(Send); ok && s.Kind == commit.Claim {
			l.step(commit.Message{From: 2, To: 1, Kind: commit.Ack, Ticket: s.Ticket, History: l.History()})
		}
		call, _ := l.log[i].(Call)
		switch e := call.Effect.(type) {
		case commit.TrialSwap:
			l.step(Returned{1, commit.TrialDone{TrialSwap: e}})
		case commit.Load:
			loaded := commit.Loaded{Load: e}
			for _, asked := range e.Tables {
				loaded.Tables = append(loaded.Tables, table.Snapshot{ID: asked.Table, Root: table.NewRoot("scans", table.Schema{{Name: "parcel"}}), Epoch: 1})
			}
			l.step(Returned{1, loaded})
		case commit.Swap:
			swaps = append(swaps, e.Swap)
		}
	}
	l.log = nil
	return swaps
}

// While this holder sleeps, the origin is fenced, tells its client "not written", and crashes. Then the catalog forgets the fence.
func TestAHolderThatSleptThroughARollbackLandsNothingFromBeforeIt(t *testing.T) {
	entry := change().Entry
	entry.Write.Attempt = table.Attempt{Origin: 2, Serial: 1}
	entry.Write.Name = entry.Write.Attempt.Name()
	forward, rollback := commit.Message{From: 2, To: 1, Kind: commit.Forward, Entries: []commit.Entry{entry}}, table.Lineage{{History: nextHistory}}
	for where, sleep := range map[string]func(*lone){
		"socket": func(l *lone) { l.step(rollback); l.step(forward) },
		"queue":  func(l *lone) { l.step(forward); l.step(rollback) },
		"swap": func(l *lone) {
			l.step(forward)
			swap := l.swapsFor()[0]
			l.step(rollback)
			l.step(Returned{1, commit.Swapped{Swap: swap, Refusal: table.LaneMoved}})
		},
	} {
		t.Run(where, func(t *testing.T) {
			l := newPair()
			sleep(l)
			check(t, len(l.swapsFor()) == 0, "it lands a write that may have been refused")
			again := forward
			again.History = nextHistory
			l.step(again)
			check(t, len(l.swapsFor()) == 1, "an origin that still waits is not served")
		})
	}
}

// The forgotten history may have landed it. Until the store knows of the new one, a restore would believe a late stamp of that.
func TestAnAttemptFromBeforeARollbackIsNotCalledNotWritten(t *testing.T) {
	l := forwarded(table.Append)
	l.step(table.Lineage{{History: nextHistory}})
	result := commit.Result{Attempt: table.Attempt{Origin: 1, Serial: l.current.serial}, Outcome: commit.NotWritten}
	l.step(commit.Message{From: 2, To: 1, Kind: commit.Results, Results: []commit.Result{result}, History: nextHistory})
	check(t, len(l.answered) == 1 && l.answered[0].Result.Outcome == commit.Unknown, "it is")
}
