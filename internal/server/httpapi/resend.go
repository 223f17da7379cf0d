package httpapi

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/format/rows"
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

// errOtherColumns is a table.ErrInvalid, so that it is believed only after a look at the catalog and for the write's name.
var errOtherColumns = table.Invalidf("the write was acknowledged when the columns that it fills were not as they are now")

// acknowledged is what a write that is sent again says of its earlier landing. A part that is not known is 0.
type acknowledged struct {
	reading uint64 // see rows.File.Reading
	// restore is the epoch of the last restore before that landing. A restore gives lost versions' numbers to new ones.
	restore table.Epoch
	version uint64

	mayBeNameless bool // its version is archived, and a restore since then may have lost that part of the history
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
	if _, err := fmt.Sscanf(text+"\n", "%x-%d-%d-%d\n", &a.reading, &a.restore, &a.version, &at); err != nil {
		return nil, table.Invalidf("%.200q is not the field resend as a receipt has given it", generation)
	}
	return a, nil
}

// knowsItsColumns reports whether a write can be checked against any columns, and so may land in any generation of its table.
func (in *incoming) knowsItsColumns() bool { return in.before != nil && in.before.reading != 0 }

func (in *incoming) wantsResend() bool { return in.form.resendable || in.before != nil }

// noteReading takes what a write's body has been parsed into. It refuses one that is sent again, and would now mean something else.
func (in *incoming) noteReading(root *table.Root, file *rows.File) (err error) {
	if a := in.before; a != nil {
		a.mayBeNameless = a.version != 0 && a.version <= root.Through && root.HasLostSince(a.restore)
	}
	if in.reading, err = file.Reading(root.Schema); err == nil && in.knowsItsColumns() && in.reading != in.before.reading {
		return errOtherColumns
	}
	return err
}

var errNameless = fmt.Errorf("%w, or may have: a restore has lost the names of that version's writes, and may have kept their rows", table.ErrNameReused)

// checkResent comes just before a write is submitted. It answers one that is sent again and must not land, with a receipt or an error.
func (h *handler) checkResent(in *incoming) (answered bool, _ error) {
	if in.before == nil || !in.before.mayBeNameless {
		return false, nil
	}
	first, err := h.countsOf(in, tableVersion{in.prepared.Table, in.before.version})
	if err != nil || !first.expired {
		return false, err
	}
	return true, h.recall(in, errNameless)
}

// noteLanding completes the receipt of a write whose sender may send it again. The time lets the sender do without a clock of its own.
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
	if meant.Table == 0 {
		meant.Table, meant.Generation = in.prepared.Table, in.prepared.Generation
	}
	b := strconv.AppendUint(make([]byte, 0, 64), uint64(meant.Table), 10)
	b = strconv.AppendUint(append(b, '.'), meant.Generation, 10)
	b = strconv.AppendUint(append(b, resendMark...), in.reading, 16)
	b = strconv.AppendUint(append(b, '-'), uint64(h.lastRestore()), 10)
	b = strconv.AppendUint(append(b, '-'), in.receipt.Version, 10)
	in.receipt.resend = strconv.AppendInt(append(b, '-'), h.Clock().UnixMilli(), 10)
}

// lastRestore returns the epoch of the cluster's last restore, or 0.
func (h *handler) lastRestore() table.Epoch {
	if h.Standing == nil {
		return 0
	}
	return h.Standing().Self.RestoredIn()
}
