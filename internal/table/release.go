//go:build !rehearsal

package table

import "github.com/turntable-db/turntable/internal/format/pb"

const rehearsedFormats = 0

// Future is empty in a release. It is where rehearsal.go adds a field to each record, to test upgrades.
type Future struct{}

// Future returns what a record gets in a cluster at format f.
func (Format) Future() Future { return Future{} }

func (Future) addTo(*pb.Record) {}

func futureOf(p *pb.Record) (Future, error) { return Future{}, CheckKnown(p) }
