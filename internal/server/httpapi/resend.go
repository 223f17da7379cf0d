package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// A restore or a promotion can lose acknowledged writes, which their senders then send again. Such a write is not new:
// it was acknowledged for one table, and for what its values meant there. So its receipt has a field "resend", which
// the sender gives back in place of the generation. The write then lands as it first did, or is a duplicate, or is refused.
//
//	resend = generation "~r" reading "-" restore "-" version "-" time
//
// A node that does not know this form takes it for the generation alone.

const (
	// resendableHeader asks for that field. It is no parameter, so that a client can send it to a release that does not know it.
	resendableHeader = "Turntable-Resendable"
	resendMark       = "~r"
)

func isResendable(r *http.Request) bool { return slices.Contains(r.Header[resendableHeader], "true") }

// errOtherColumns is a table.ErrInvalid, so that it is believed only after a look at the catalog and for the write's name.
var errOtherColumns = table.Invalidf("the request was acknowledged when the columns that it uses were not as they are now")

// acknowledged is what a write that is sent again says of its earlier landing. A part that is not known is 0.
type acknowledged struct {
	reading uint64 // see rows.File.Reading
	table.FirstLanding

	// These follow from the root by which a write has been parsed.
	mayBeNameless bool         // its version is archived, and a restore since then may have lost that part of the history
	key           table.Schema // set if the write would replace later rows of its keys

	place *orderPlace // is set by checkResent, for a write with a key
}

// parseAcknowledged returns nil for the generation of a write that is not sent again.
// The mark alone is for a write whose receipt had no such field.
func parseAcknowledged(generation string) (*acknowledged, error) {
	_, text, isResent := strings.Cut(generation, resendMark)
	if !isResent {
		return nil, nil
	}
	a := new(acknowledged)
	if text == "" {
		return a, nil
	}
	var at int64
	if _, err := fmt.Sscanf(text+"\n", "%x-%d-%d-%d\n", &a.reading, &a.Restore, &a.Version, &at); err != nil {
		return nil, table.Invalidf("%.200q is not the field resend as a receipt has given it", generation)
	}
	return a, nil
}

// knowsItsColumns reports whether a write can be checked against any columns, and so may land in any generation of its table.
func (in *incoming) knowsItsColumns() bool { return in.before != nil && in.before.reading != 0 }

func (in *incoming) wantsResend() bool { return in.form.resendable || in.before != nil }

// noteReading takes what a write's body has been parsed into. It refuses one that is sent again, and would now mean something else.
func (h *handler) noteReading(in *incoming, root *table.Root, file *rows.File) (err error) {
	if a := in.before; a != nil && a.Version != 0 {
		a.mayBeNameless = root.HasLostSince(a.Restore) && a.Version <= root.Through
		// This goes by the cluster, since a table that was lost whole and made again shows no loss.
		if h.lastRestore() > a.Restore && root.Schema.LastWriteWins() {
			a.key = root.Schema.Key()
		}
	}
	if in.reading, err = file.Reading(root.Schema); err == nil && in.knowsItsColumns() && in.reading != in.before.reading {
		return errOtherColumns
	}
	return err
}

var errLaterRow = errors.New("one of the write's keys has been changed since the write was first acknowledged, and the write would undo that")

var errNameless = fmt.Errorf("%w, or may have: a restore has lost the names of that version's writes, and may have kept their rows", table.ErrNameReused)

// checkResent comes just before a write is submitted. It answers one that is sent again and must not land, with a receipt or an error.
func (h *handler) checkResent(in *incoming) (answered bool, _ error) {
	a := in.before
	if a == nil {
		return false, nil
	}
	if a.mayBeNameless {
		if first, err := h.countsOf(in, tableVersion{in.prepared.Table, a.Version}); err != nil {
			return false, err
		} else if first.expired {
			return true, h.recall(in, errNameless)
		}
	}
	if a.Version == 0 || !h.recordsFirstLandings() {
		return false, nil
	}
	if in.prepared.First = a.FirstLanding; a.key == nil {
		return false, nil
	}
	keys, err := scan.KeysOf(a.key, in.prepared.Bytes)
	if err != nil {
		return false, err
	}
	in.entrance.await()
	a.place = h.resentOrder.enter(in.prepared.Table, keys, a.Version)
	in.entrance.pass()
	if later, err := h.hasLaterRow(in); !later.Found || err != nil {
		in.prepared.SearchedBelow, in.prepared.Hold = later.SearchedBelow, searchHold
		return false, err
	}
	return true, h.recall(in, errLaterRow)
}

// recordsFirstLandings is false before finish-upgrade. A write that is sent again then looks like a new one, once it has landed.
func (h *handler) recordsFirstLandings() bool {
	return h.Standing != nil && h.Standing().View.Format.Allows(table.FormatFirstLandings)
}

// laterKeysOf is whose keys a scan.LaterKeys has. The last restore is in it, since a node may outlive one.
type laterKeysOf struct {
	table         table.ID
	restore, last table.Epoch
}

func newLaterKeys() *lru.Cache[laterKeysOf, *scan.LaterKeys] {
	return lru.New[laterKeysOf, *scan.LaterKeys](lru.Config{Bytes: 2 * scan.MaxLaterKeys * scan.LaterKeyBytes, MaxIdle: time.Minute, Sweeps: true})
}

// hasLaterRow does not see a write that lands after this look. See submitChecked.
func (h *handler) hasLaterRow(in *incoming) (scan.Later, error) {
	ctx, cancel := context.WithTimeout(in.ctx, requestWait)
	defer cancel()
	of := laterKeysOf{in.prepared.Table, in.before.Restore, h.lastRestore()}
	keys, ok := h.laterKeys.Get(of)
	if !ok {
		keys = scan.NewLaterKeys(of.table, of.restore)
		h.laterKeys.Add(of, keys, keys.Bytes())
	}
	later, err := h.Scanner.HasLaterRow(ctx, in.prepared.TableName, keys, in.before.place.keys, in.before.Version)
	if h.laterKeys.Add(of, keys, keys.Bytes()); errors.Is(err, table.ErrNotFound) {
		err = table.ErrStale
	}
	return later, err
}

// noteLanding completes the receipt of a write whose sender may send it again.
func (h *handler) noteLanding(in *incoming) {
	if !in.wantsResend() {
		return
	}
	if in.knowsItsColumns() {
		in.reading = in.before.reading
	} else if in.outcome == nil { // It was only looked for, and has landed under other columns than these.
		in.reading = 0
	}
	meant := table.StartOf(in.meant)
	if meant.Table == 0 || meant.Generation == table.AnyGeneration {
		meant.Table, meant.Generation = cmp.Or(meant.Table, in.prepared.Table), in.prepared.Generation
	}
	in.receipt.resend = h.resendOf(scan.Generation{Table: meant.Table, Number: meant.Generation}, in.reading, in.receipt.Version)
}

// resendOf spells that field. It ends with the node's time, so that a sender needs no clock of its own.
func (h *handler) resendOf(g scan.Generation, reading, version uint64) []byte {
	b := strconv.AppendUint(make([]byte, 0, 64), uint64(g.Table), 10)
	b = strconv.AppendUint(append(b, '.'), g.Number, 10)
	b = strconv.AppendUint(append(b, resendMark...), reading, 16)
	b = strconv.AppendUint(append(b, '-'), uint64(h.lastRestore()), 10)
	b = strconv.AppendUint(append(b, '-'), version, 10)
	return strconv.AppendInt(append(b, '-'), h.Clock().UnixMilli(), 10)
}

// lastRestore returns the epoch of the cluster's last restore, or 0.
func (h *handler) lastRestore() table.Epoch {
	if h.Standing == nil {
		return 0
	}
	return h.Standing().Self.RestoredIn()
}
