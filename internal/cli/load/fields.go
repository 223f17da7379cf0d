package load

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// A file that is saved without one of its columns has no row of the same hash left. Hashes of single values would
// find its rows, but deleted values could be guessed from them. So a note has the file's columns, and their loss stops a load.

// maxNotedColumns keeps a note within its size.
const maxNotedColumns = 1024

// columnSet has short hashes of names.
type columnSet []uint16

func columnHash(name string) uint16 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint16(sum[:])
}

// columnsOf returns the columns that an input always has, and the names of all that its first batch has.
// JSON may leave out any field, so one counts as always there only if many rows have it and none lacks it.
func (in *input) columnsOf(first batch) (always columnSet, names []string) {
	for _, c := range in.declared {
		names = append(names, c.Name)
	}
	if in.format == client.CSV {
		header, _ := interchange.NewCSVReader(first.body).Next() // The node reports a bad one.
		for _, f := range header {
			names = append(names, string(f.Value))
		}
	}
	for _, name := range names {
		always = append(always, columnHash(name))
	}
	if in.format == client.NDJSON {
		rows, seen := 0, map[string]int{}
		for row := range jsonFields(first.body) {
			rows++
			for _, f := range row {
				seen[f.name]++
			}
		}
		for name, times := range seen {
			if times == rows && rows >= sampleSize {
				always = append(always, columnHash(name))
			}
		}
		names = jsonNames(first.body)
	}
	slices.Sort(always)
	return always[:min(len(always), maxNotedColumns)], names
}

// jsonNames has the fields that are only ever null or empty too, as a header of CSV would.
func jsonNames(body []byte) []string {
	all := map[string]json.RawMessage{}
	for line := range bytes.Lines(body) {
		var row map[string]json.RawMessage
		_ = json.Unmarshal(line, &row) // The node reports a bad one.
		maps.Copy(all, row)
	}
	return slices.Collect(maps.Keys(all))
}

// within reports whether each column is among names, as it was called then or at any other time.
func (s columnSet) within(names []string, t client.Table) bool {
	present, hashes := map[string]bool{}, map[uint16]bool{}
	for _, name := range names {
		now := cmp.Or(t.EarlierNames[name], name)
		present[now], hashes[columnHash(now)] = true, true
	}
	for earlier, now := range t.EarlierNames {
		if present[now] {
			hashes[columnHash(earlier)] = true
		}
	}
	return !slices.ContainsFunc(s, func(hash uint16) bool { return !hashes[hash] })
}
