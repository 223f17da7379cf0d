package table

import (
	"errors"
	"fmt"
)

// Format is a cluster's format version. It says which stored forms and peer messages every
// member understands, and it only rises. The view holds it, so that it changes atomically with
// the membership and every swap is fenced by it. docs/operating.md has the operator's side.
//
// To store or send anything that the last release would not understand:
//  1. Add a constant below, and make it NewestFormat.
//  2. Always be ready to read the new thing: a peer may learn of a rise before this node does.
//  3. Write it only if view.Format.Allows the constant.
type Format uint32

// The formats. The first release had none. It and FormatTagged are refused with ErrOldFormat.
const (
	// FormatTagged gave ids to tables, columns and rows, and tags to every stored form.
	FormatTagged Format = 2 + iota
	// FormatShortRoots stores a root without its columns when they stay, and the number of groups.
	FormatShortRoots
	// FormatGuarded has the evidence by which late requests, old disks and restores are noticed.
	FormatGuarded
	// FormatHistories gives each History an id, which packs, markers, the version log and peers' messages carry. It also has the settings log.
	FormatHistories
	// FormatChecked adds the records and checks by which more kinds of damage, loss and conflict are noticed.
	FormatChecked
	// FormatContracts has what the release 57518ada stores and sends beyond 4b71e2c3. Each feature names it by a constant of its own.
	FormatContracts
	// FormatReceipts has everything that is stored or sent since the release 57518ada. Each feature names it by a constant of its own.
	FormatReceipts
)

// FormatLanes begins packs with an index of their convoys, and gives each record a Cursor.
const FormatLanes = FormatHistories

// FormatConsumers lets a table's offsets jump, and has manifests say where each partition ends.
const FormatConsumers = FormatHistories

// OldestFormat is the lowest that this build can run at. It reads what earlier ones have stored,
// and raises such a cluster to OldestFormat before it joins, which needs all of its nodes stopped.
const OldestFormat = FormatChecked

// NewestFormat returns the highest that this build can run at.
func NewestFormat() Format { return FormatReceipts + rehearsedFormats }

// Allows reports whether a cluster at format f may use what came with feature.
func (f Format) Allows(feature Format) bool { return f >= feature }

// ErrUnsupportedFormat means that this build must keep away from a cluster's data.
var ErrUnsupportedFormat = errors.New("this release of Turntable can't use it, and has left it as it was")

// Check reports why this build cannot open something that is at format f. what names the thing.
func (f Format) Check(what string) error {
	switch {
	case f > NewestFormat():
		return fmt.Errorf("%s has been upgraded beyond format %d, so %w. Run a newer release; docs/operating.md says more",
			what, NewestFormat(), ErrUnsupportedFormat)
	case f <= FormatTagged: // no release upgrades from it
		return fmt.Errorf("%s %w", what, ErrOldFormat)
	}
	return nil
}
