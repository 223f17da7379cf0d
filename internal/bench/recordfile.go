package bench

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/turntable-db/turntable/internal/bench/history"
)

const compressedSuffix = ".zst"

// SaveRecord writes a record to a file, which it compresses if the name ends in .zst.
func SaveRecord(path string, record *history.Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if !strings.HasSuffix(path, compressedSuffix) {
		return errors.Join(record.Save(file), file.Close())
	}
	packed, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err == nil {
		err = errors.Join(record.Save(packed), packed.Close())
	}
	return errors.Join(err, file.Close())
}

// LoadRecord reads a file that SaveRecord wrote.
func LoadRecord(path string) (*history.Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var text io.Reader = file
	if strings.HasSuffix(path, compressedSuffix) {
		unpacked, err := zstd.NewReader(file)
		if err != nil {
			return nil, err
		}
		defer unpacked.Close()
		text = unpacked
	}
	record, err := history.Load(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return record, nil
}
