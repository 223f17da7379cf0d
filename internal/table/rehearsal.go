//go:build rehearsal

package table

import "github.com/turntable-db/turntable/internal/format/pb"

// The tag makes the "next release" that test/upgrade rolls a cluster to. It has one more format
// than any real release, in which each record has a field that those do not know.
// That lets upgrades be tested before there is a next release, which is no gain to measure. The tag is off because no real release can
// read its extra format. Use it, and "hasty" below, only in tests (journal/r2-2-rolling-upgrades.md).
const rehearsedFormats = 1

// rehearsal is set by the linker. "hasty" makes a faulty release, which does not wait for the
// cluster's format to rise.
var rehearsal string

// rehearsalField is field 1000 with the value 1. It is not in table.proto, because a release
// must meet it as it would a field from the future.
const rehearsalField = "\xc0\x3e\x01"

// Future says whether a record has that field.
type Future bool

// Future returns what a record gets in a cluster at format f.
func (f Format) Future() Future { return Future(f.Allows(NewestFormat()) || rehearsal == "hasty") }

func (f Future) addTo(p *pb.Record) {
	if f {
		p.ProtoReflect().SetUnknown([]byte(rehearsalField))
	}
}

func futureOf(p *pb.Record) (Future, error) {
	if string(p.ProtoReflect().GetUnknown()) == rehearsalField {
		return true, nil
	}
	return false, CheckKnown(p)
}
