package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/arrow-go/v18/parquet/schema"
	"github.com/apache/thrift/lib/go/thrift"
)

// footer is what a Parquet file says about itself.
type footer struct {
	// bare is the footer that the library is given. It has no logical types, so values come out as they are stored.
	// The library would refuse Spark's times before 1677 or after 2262, and take JSON for bytes.
	bare   *metadata.FileMetaData
	leaves []*schema.PrimitiveNode // with their logical types
	notes  map[string]string
}

// recovering turns a panic, which is how the library reports much bad input, into an error.
func recovering(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("it is damaged, or uses a part of Parquet that cannot be read here: %v", p)
	}
}

// allocate makes a value of a type that the library does not export.
func allocate[T any](p **T) { *p = new(T) }

func readFooter(r io.ReaderAt, size int64) (*footer, error) {
	end := make([]byte, len("SIZE"+parquetMagic))
	_, err := r.ReadAt(end, size-int64(len(end)))
	length := int64(binary.LittleEndian.Uint32(end))
	if err != nil || !bytes.HasSuffix(end, []byte(parquetMagic)) || length > size-int64(len(end)) {
		return nil, errors.New("it starts as Parquet does, but has no footer: has it been cut short?")
	}
	stored := make([]byte, length)
	if _, err := r.ReadAt(stored, size-int64(len(end))-length); err != nil {
		return nil, err
	}
	var meta metadata.FileMetaData
	allocate(&meta.FileMetaData)
	protocol := thrift.NewTCompactProtocolConf(&thrift.TMemoryBuffer{Buffer: bytes.NewBuffer(stored)}, nil)
	if err := meta.Read(context.Background(), protocol); err != nil {
		return nil, fmt.Errorf("its footer is damaged: %w", err)
	}
	f := &footer{notes: map[string]string{}}
	if err := f.strip(&meta); err != nil {
		return nil, err
	}
	if stored, err = meta.Serialize(context.Background()); err != nil {
		return nil, err
	}
	if f.bare, err = metadata.NewFileMetaData(stored, nil); err == nil {
		f.bare.SetSourceFileSize(size)
	}
	return f, err
}

// strip moves the notes and the logical types from meta to f.
func (f *footer) strip(meta *metadata.FileMetaData) error {
	const fixedBytes = 7 // parquet.Types.FixedLenByteArray, as a constant
	for _, note := range meta.GetKeyValueMetadata() {
		f.notes[note.Key] = note.GetValue()
	}
	meta.FileMetaData.KeyValueMetadata = nil
	for i, e := range meta.GetSchema() {
		if e.LogicalType != nil && e.LogicalType.CountSetFieldsLogicalType() == 0 {
			e.LogicalType = nil // Parquet says to read a type that is too new as it is stored.
		}
		isList := e.LogicalType != nil && e.LogicalType.IsSetLIST() || schema.ConvertedType(e.GetConvertedType()) == schema.ConvertedTypes.List
		if isList && parquet.Repetition(e.GetRepetitionType()) == parquet.Repetitions.Repeated { // The library would take it for a struct.
			return errors.New("it has lists of lists in Parquet's older form, which cannot be read here. " +
				"Write the file again, as with pyarrow, or with parquet.avro.write-old-list-structure=false")
		}
		if i == 0 || e.Type == nil || e.GetNumChildren() > 0 {
			continue
		}
		err := func() (err error) {
			defer recovering(&err)
			leaf, err := schema.PrimitiveNodeFromThrift(e)
			f.leaves = append(f.leaves, leaf)
			return err
		}()
		if err != nil {
			return errNoSuchType(e.Name)
		}
		if e.LogicalType, e.ConvertedType = nil, nil; parquet.Type(*e.Type) == parquet.Types.Int96 {
			*e.Type, e.TypeLength = fixedBytes, new(int32(parquet.Int96SizeBytes))
		}
	}
	for _, group := range meta.GetRowGroups() {
		for _, chunk := range group.Columns {
			if c := chunk.MetaData; c != nil && parquet.Type(c.Type) == parquet.Types.Int96 {
				c.Type = fixedBytes
			}
		}
	}
	return nil
}

func errNoSuchType(column string) error {
	return fmt.Errorf("column %q has a type that no table column can have", column)
}
