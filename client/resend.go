package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// longestPause is the most that the time between two acknowledgments counts toward WriterConfig.Keep.
	// Otherwise the outage itself would use that up.
	longestPause = time.Second
	// keyEpochs is how long a kept key is sent again. A cluster knows one for at least 82 of its epochs, and a call may retry for 20.
	// No table is erased sooner after its drop.
	keyEpochs = 60

	resendableHeader = "Turntable-Resendable"
	// resendMark follows the generation in a Receipt's Resend. Then come a digest, a restore, the version and the node's time, with hyphens between.
	resendMark = "~r"
)

// ErrNotKept is in the error of a Resend that could not send all the writes which it was asked for.
var ErrNotKept = errors.New("some of those writes are no longer kept, or the cluster may have forgotten their keys")

// Resent counts the writes of a Resend.
type Resent struct {
	// Landed were missing from the cluster, and Duplicates were not.
	Landed, Duplicates int
}

// isResent reports whether a write with this generation has been acknowledged before.
func isResent(generation string) bool { return strings.Contains(generation, resendMark) }

// resendOf returns the generation with which a write is sent again. A node of an earlier release gives no Resend.
func resendOf(write *Write, receipt *Receipt) string {
	if receipt.Resend != "" || write.Generation == "" {
		return receipt.Resend
	}
	generation, _, _ := strings.Cut(write.Generation, "~")
	return generation + resendMark
}

// unknownTime is after every time from which writes are sent again.
const unknownTime = math.MaxInt64

// nodesTime returns when a node has given a Resend, in milliseconds since 1970.
func nodesTime(resend string) int64 {
	at, err := strconv.ParseInt(resend[strings.LastIndexByte(resend, '-')+1:], 10, 64)
	if err != nil {
		return unknownTime
	}
	return at
}

// keptWrite is a write that has been acknowledged.
type keptWrite struct {
	table string
	write Write // with its name, and resendOf its last receipt as its generation
	// These only put a Writer's own writes in order. This machine's calendar may differ from the cluster's.
	taken, acknowledged time.Time
	epoch               uint64 // that the client had heard of when the write was taken, or else acknowledged
	at                  time.Duration
}

func (k *keptWrite) cost() int { return len(k.write.Body) + writeCost }

// isRecent reports whether a cluster in some epoch still knows the write's key and its table, unless it has lost them.
func (k *keptWrite) isRecent(epoch uint64) bool { return k.epoch == 0 || epoch <= k.epoch+keyEpochs }

// kept holds a Writer's last acknowledged writes, oldest first.
type kept struct {
	writes []*keptWrite
	bytes  int
	// at is the time for which writes have been acknowledged, and last is when the last was.
	at   time.Duration
	last time.Time
	// droppedUntil is the latest known nodesTime of the writes that are not kept, or 0.
	// droppedUndated says that the last of them had none.
	droppedUntil   int64
	droppedUndated bool
}

// since returns the writes that the nodes have acknowledged at or after a time, and whether none of that time has been dropped.
func (k *kept) since(from time.Time) (writes []*keptWrite, isWhole bool) {
	isEarlier := func(w *keptWrite) bool { return nodesTime(w.write.Generation) < from.UnixMilli() }
	writes = slices.DeleteFunc(slices.Clone(k.writes), isEarlier)
	// A kept write from before that time shows that the dropped ones are from before it too.
	mayLackUndated := k.droppedUndated && len(writes) == len(k.writes)
	return writes, !mayLackUndated && (k.droppedUntil == 0 || k.droppedUntil < from.UnixMilli())
}

func (k *kept) add(w *keptWrite, config *WriterConfig) {
	k.at, k.last = k.at+min(w.acknowledged.Sub(k.last), longestPause), w.acknowledged
	w.at = k.at
	k.writes, k.bytes = append(k.writes, w), k.bytes+w.cost()
	for len(k.writes) > 0 && (k.bytes > config.KeepBytes || k.at-k.writes[0].at > config.Keep) {
		at := nodesTime(k.writes[0].write.Generation)
		if k.droppedUndated = at == unknownTime; !k.droppedUndated {
			k.droppedUntil = max(k.droppedUntil, at)
		}
		k.bytes -= k.writes[0].cost()
		k.writes[0], k.writes = nil, k.writes[1:]
	}
}

// keep takes a write that has just been acknowledged. It needs mu.
func (w *Writer) keep(p *Pending, receipt Receipt) {
	if w.config.Keep > 0 {
		k := &keptWrite{table: p.table, write: p.write, taken: p.taken, acknowledged: time.Now(), epoch: cmp.Or(p.epoch, w.client.lastEpoch())}
		k.write.Generation = resendOf(&p.write, &receipt)
		w.kept.add(k, &w.config)
	}
}

// renew gives the kept writes that a wave has landed their new receipts, since the new cluster may lose them too.
func (w *Writer) renew(writes []*keptWrite, wave []*Pending) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, p := range wave {
		if receipt, err := p.Wait(); err == nil && receipt.Resend != "" {
			writes[i].write.Generation = receipt.Resend
		}
	}
}

// stillKnown returns those of some kept writes whose names a cluster in an epoch would know.
func (w *Writer) stillKnown(writes []*keptWrite, epoch uint64) []*keptWrite {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(writes), func(k *keptWrite) bool { return k.write.Key != "" && !k.isRecent(epoch) })
}

// copies returns some kept writes as they are now.
func (w *Writer) copies(writes []*keptWrite) []keptWrite {
	w.mu.Lock()
	defer w.mu.Unlock()
	copies := make([]keptWrite, len(writes))
	for i, k := range writes {
		copies[i] = *k
	}
	return copies
}

func (c *Client) lastEpoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.epoch
}

// freshEpoch is 0 if the client has been quiet, and so will learn the epoch before it sends a write.
func (c *Client) freshEpoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if elapsed(c.heard) >= quietFor {
		return 0
	}
	return c.epoch
}

// goByLastAnswer forgets any higher epoch, and returns that answer's. A promoted cluster counts on from its copy's epoch, however old that is.
func (c *Client) goByLastAnswer() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.epoch = c.told
	return c.epoch
}

// goBackTo dates no kept write after the cluster's epoch, since that is when the key of a lost one begins to age.
func (w *Writer) goBackTo(epoch uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, k := range w.kept.writes {
		if epoch != 0 {
			k.epoch = min(k.epoch, epoch)
		}
	}
}

// Resend sends the writes that were acknowledged at or after a time again, under the same names. That time is the resend_from
// which a restore or a promotion has printed. They go to the cluster of the client to, or of the Writer's own if that is nil.
//
// Each lands in its own table and with the meaning that its values had, or else is refused.
// A write that was made after another's acknowledgment lands after it, and new writes wait until Resend returns.
// It needs WriterConfig.Keep, works after Close too, and may be called again. It goes on after a write that is refused, and then fails.
func (w *Writer) Resend(ctx context.Context, from time.Time, to *Client) (sent Resent, _ error) {
	if w.config.Keep <= 0 {
		return sent, errors.New("the writer keeps no writes, since WriterConfig.Keep is not set")
	}
	w.mu.Lock()
	writes, isWhole := w.kept.since(from)
	sortAsLanded(writes)
	w.resending++
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.resending--
		w.wake()
	}()

	again := cmp.Or(to, w.client).NewWriter(WriterConfig{Linger: time.Hour, MaxBytes: w.config.MaxBytes})
	if len(writes) > 0 { // Any answer tells the cluster's epoch.
		if _, err := again.client.Columns(ctx, writes[0].table); err != nil && !isRefusal(err) {
			return sent, err
		}
		w.goBackTo(again.client.goByLastAnswer())
	}
	var refused failures
	for len(writes) > 0 {
		n, epoch := concurrent(writes), again.client.lastEpoch()
		known := w.stillKnown(writes[:n], epoch)
		isWhole = isWhole && len(known) == n
		wave, err := again.sendWave(ctx, w.copies(known), epoch)
		if err == nil {
			w.renew(known, wave)
			err = sent.count(wave, &refused)
		}
		if err != nil {
			return sent, err
		}
		writes = writes[n:]
	}
	if !isWhole {
		return sent, errors.Join(ErrNotKept, refused.err())
	}
	return sent, refused.err()
}

// sendWave returns once all the writes have ended. One whose table the cluster has lost goes to the table that was made in its place.
func (w *Writer) sendWave(ctx context.Context, writes []keptWrite, epoch uint64) (wave []*Pending, err error) {
	wave = make([]*Pending, len(writes))
	send := func(i int) (err error) {
		wave[i], err = w.take(ctx, outgoing{table: writes[i].table, write: writes[i].write, callersName: true})
		return err
	}
	for i := range writes {
		if err := send(i); err != nil {
			return nil, err
		}
	}
	if _ = w.Flush(ctx); ctx.Err() != nil { // Each write has its own error.
		return nil, ctx.Err()
	}
	present := map[string]Table{}
	for i, k := range writes {
		if _, err := wave[i].Wait(); Code(err) != "table_erased" || !isRefusal(err) || !k.isRecent(epoch) {
			continue
		}
		t, asked := present[k.table]
		if !asked {
			if t, err = w.client.Columns(ctx, k.table); err != nil && !isRefusal(err) {
				return nil, err
			}
			present[k.table] = t
		}
		if isLaterTable(t.Generation, k.write.Generation) {
			generation, _, _ := strings.Cut(t.Generation, "~")
			_, rest, _ := strings.Cut(k.write.Generation, resendMark)
			writes[i].write.Generation = generation + resendMark + rest
			if err := send(i); err != nil {
				return nil, err
			}
		}
	}
	_ = w.Flush(ctx)
	return wave, ctx.Err()
}

// isLaterTable compares the ids in two generations. A copy may give a lost table's name to one that had it before.
func isLaterTable(generation, than string) bool {
	id, _ := strconv.ParseUint(tableOf(generation), 10, 64)
	other, _ := strconv.ParseUint(tableOf(than), 10, 64)
	return id > other
}

// landingOf returns the restore and the version in a Resend, or zeros.
func landingOf(resend string) (landing [2]uint64) {
	if parts := strings.Split(resend, "-"); len(parts) == 4 {
		landing[0], _ = strconv.ParseUint(parts[1], 10, 64)
		landing[1], _ = strconv.ParseUint(parts[2], 10, 64)
	}
	return landing
}

// sortAsLanded puts a write after all that had been acknowledged when it was taken, and after its table's earlier versions.
// A keyed table would refuse it behind a later one. So it counts as acknowledged no later than any of those.
func sortAsLanded(writes []*keptWrite) {
	type placed struct {
		*keptWrite
		landing [2]uint64
		by      time.Time
	}
	all := make([]placed, len(writes))
	for i, k := range writes {
		all[i] = placed{k, landingOf(k.write.Generation), k.acknowledged}
	}
	slices.SortStableFunc(all, func(a, b placed) int { return slices.Compare(a.landing[:], b.landing[:]) })
	earliest := map[string]time.Time{}
	for i, p := range slices.Backward(all) {
		id := tableOf(p.write.Generation)
		if later, ok := earliest[id]; ok && later.Before(p.by) && later.After(p.taken) {
			all[i].by = later
		}
		earliest[id] = all[i].by
	}
	slices.SortStableFunc(all, func(a, b placed) int { return a.by.Compare(b.by) })
	for i, p := range all {
		writes[i] = p.keptWrite
	}
}

// concurrent returns how many of the first of some writes, which are as from sortAsLanded, were taken before any of them was acknowledged.
func concurrent(writes []*keptWrite) (n int) {
	for first := writes[0].acknowledged; n == 0 || n < len(writes) && writes[n].taken.Before(first); n++ {
		if writes[n].acknowledged.Before(first) {
			first = writes[n].acknowledged
		}
	}
	return n
}

// count fails if a write may land on a later try, which the writes after it must not overtake.
func (r *Resent) count(wave []*Pending, refused *failures) (failure error) {
	for _, p := range wave {
		switch receipt, err := p.Wait(); {
		case err == nil && receipt.Duplicate:
			r.Duplicates++
		case err == nil:
			r.Landed++
		case isRefusal(err):
			refused.add(failures{1, fmt.Errorf("a write to %s: %w", p.table, err)})
		default:
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

func isRefusal(err error) bool {
	_, mayLand := errors.AsType[*UnknownOutcomeError](err)
	return !mayLand && Code(err) != "" && !passing(err)
}
