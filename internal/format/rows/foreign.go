package rows

import (
	"errors"
	"runtime"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

// maxForeignElements is for all of a footer's lists together, since an element of three bytes may take 650 once
// it is parsed. It has room for 35 row groups of the widest table. No footer comes near maxForeignFrames.
const maxForeignElements, maxForeignFrames = 1 << 18, 500

var errStrangeFooter = errors.New("its footer nests too deeply, or lists too much")

// CheckedFooter checks the footer of someone else's Parquet file, and
// encodes it anew. Libraries allocate for whatever a footer claims, and running out of memory or of stack
// cannot be recovered from. The new encoding leaves no room for another parser to read it differently.
func CheckedFooter(data []byte) ([]byte, error) {
	r := &foreignReader{thriftReader: newThriftReader()}
	r.decoder = thrift.NewDecoder(r)
	footer, err := r.readFooter(data)
	if r.refused {
		return nil, errStrangeFooter
	} else if err != nil {
		return nil, err
	}
	const mostLevels = 2*table.MaxDepth + 2 // A list or a map takes two, and the root and a leaf one each.
	if rest, ok := skipField(footer.Schema, mostLevels); !ok || len(rest) > 0 || len(footer.Schema) > 4*table.MaxColumns {
		return nil, errors.New("its columns are nested too deeply, or are too many, or are not all listed")
	}
	return thrift.Marshal(new(thrift.CompactProtocol), &format.FileMetaData{
		Version: footer.Version, Schema: footer.Schema, NumRows: footer.NumRows, RowGroups: footer.RowGroups,
	})
}

// skipField returns what follows a field and all that is in it, if that is whole and has at most so many levels.
func skipField(elements []format.SchemaElement, levels int) (rest []format.SchemaElement, ok bool) {
	if len(elements) == 0 || levels == 0 || elements[0].NumChildren.V < 0 {
		return nil, false
	}
	rest, ok = elements[1:], true
	for i := int32(0); ok && i < elements[0].NumChildren.V; i++ {
		rest, ok = skipField(rest, levels-1)
	}
	return rest, ok && len(elements[0].Name) <= maxForeignName
}

// maxForeignName allows for writers that spell each odd byte of a name with four. The library repeats a group's name for each of its leaves.
const maxForeignName = 4 * table.MaxColumnNameSize

// foreignReader adds the bounds that only a hostile footer needs.
type foreignReader struct {
	*thriftReader
	reads, elements int
	refused         bool
}

// allow also looks at the depth of the stack, since the library recurses into unknown fields without counting.
func (r *foreignReader) allow(ok bool) error {
	r.reads++
	r.refused = r.refused || !ok || r.reads%256 == 0 && runtime.Callers(maxForeignFrames, make([]uintptr, 1)) > 0
	if r.refused {
		return errStrangeFooter
	}
	return nil
}

func (r *foreignReader) ReadField() (thrift.Field, error) {
	if err := r.allow(true); err != nil {
		return thrift.Field{}, err
	}
	return r.thriftReader.ReadField()
}

func (r *foreignReader) ReadList() (thrift.List, error) {
	list, err := r.thriftReader.ReadList()
	r.elements += int(list.Size)
	return list, errors.Join(err, r.allow(list.Size >= 0 && r.elements <= maxForeignElements))
}

func (r *foreignReader) ReadSet() (thrift.Set, error) { return thrift.Set{}, r.allow(false) }
func (r *foreignReader) ReadMap() (thrift.Map, error) { return thrift.Map{}, r.allow(false) }
