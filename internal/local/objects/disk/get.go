package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// Object is an open object. It stays readable until Close, even if it is deleted meanwhile.
type Object struct {
	Info
	// Unchecked makes WriteRange pass on blocks that fail their checksums.
	Unchecked bool

	key     string
	file    *os.File
	start   int64    // of its blocks in file
	segment *segment // nil if the file is its own
}

// Get opens an object.
func (d *Disk) Get(key string) (*Object, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	e, ok := d.index.Get(key)
	if !ok {
		return nil, ErrNotFound
	}
	if e.large != 0 {
		f, err := os.Open(d.largePath(e.large))
		if err != nil {
			return nil, fmt.Errorf("opening %s: %w", key, asDamage(err))
		}
		return &Object{Info: e.Info, key: key, file: f}, nil
	}
	s, start := d.segment(e.segment), blocksOf(key, e).offset
	s.addReaders(start, 1)
	return &Object{Info: e.Info, key: key, file: s.file, start: start, segment: s}, nil
}

// Close releases the object.
func (o *Object) Close() {
	if o.segment != nil {
		o.segment.addReaders(o.start, -1)
	} else {
		_ = o.file.Close() // Nothing was written, so nothing can be lost.
	}
}

// WriteRange writes length bytes from offset to w. No byte is written before it has been checked.
func (o *Object) WriteRange(w io.Writer, offset, length int64) error {
	if offset < 0 || length < 0 || length > o.Size-offset {
		return fmt.Errorf("%s has %d bytes, so not %d from %d", o.key, o.Size, length, offset)
	}
	buffer := buffers.Get().(*chunkBuffer)
	defer buffers.Put(buffer)
	for end := offset + length; offset < end; {
		from := offset / blockSize * blockSize
		to := min(from+chunkSize, (end+blockSize-1)/blockSize*blockSize, o.Size)
		blocks := buffer[:blocksLength(to-from)]
		if _, err := o.file.ReadAt(blocks, o.start+blocksLength(from)); err != nil {
			return fmt.Errorf("reading %s: %w", o.key, asDamage(err))
		}
		chunk := buffer[:0] // The blocks' bytes are moved up over their CRCs.
		for len(blocks) > 0 {
			data, rest, intact := firstBlock(blocks)
			if !intact && !o.Unchecked {
				return fmt.Errorf("%s, near byte %d: %w", o.key, from+int64(len(chunk)), ErrDamaged)
			}
			chunk, blocks = append(chunk, data...), rest
		}
		if _, err := w.Write(chunk[offset-from : min(end, to)-from]); err != nil {
			return err
		}
		offset = to
	}
	return nil
}

// asDamage tells a file that is missing, cut short or unreadable from a passing fault, such as too many open files.
func asDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}
