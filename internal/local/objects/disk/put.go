package disk

import (
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

const (
	// An object of up to maxSmall bytes goes in the log. A larger one would hold up its batch.
	maxSmall = 1 << 20
	// reserve is the least space that puts leave on the file system, so that deleting can still work.
	reserve = 256 << 20
	// Maintenance may use the reserve down to maintenanceReserve, since removing rows means writing files first.
	maintenanceReserve = reserve - store.LeastReserve
	// Empty objects may use the reserve down to lastReserve. Nodes need them to start, and to erase a dropped table.
	lastReserve = reserve / 16
	// Objects are read and written this many bytes at a time.
	chunkSize = 16 * blockSize
	// A large object is synced every so many bytes. The log's syncs wait behind that one, on most file systems.
	syncEvery = 8 << 20
)

// Condition decides whether a put may happen, atomically with it.
type Condition func(current Info, exists bool) bool

// chunkBuffer has room for the blocks of a chunk.
type chunkBuffer [chunkSize / blockSize * storedSize]byte

var buffers = sync.Pool{New: func() any { return new(chunkBuffer) }}

// Put stores size bytes from body under key, and returns once they are durable.
// It stores nothing unless body then ends with io.EOF, so body can refuse at the last moment.
func (d *Disk) Put(key string, body io.Reader, size int64, condition Condition) (Info, error) {
	return d.put(key, body, size, condition, d.reserveWith(packBytes(key, size)))
}

// PutForMaintenance is Put for an object without which no space can be freed. It may use some of the reserve.
func (d *Disk) PutForMaintenance(key string, body io.Reader, size int64, condition Condition) (Info, error) {
	return d.put(key, body, size, condition, maintenanceReserve)
}

func (d *Disk) put(key string, body io.Reader, size int64, condition Condition, spare int64) (Info, error) {
	if key == "" || len(key) > MaxKey || size < 0 {
		return Info{}, fmt.Errorf("cannot store %d bytes under a key of %d", size, len(key))
	}
	// So far the size is only a claim. Space is taken for the bytes that have come, or claims could fill the disk.
	if !fits(size, d.free.Load(), spare) {
		return Info{}, ErrFull
	}

	ch := change{record: record{kind: smallObject, key: key}}
	if condition != nil {
		ch.condition = func(e entry, exists bool) bool { return condition(e.Info, exists) }
	}
	in := intake{body: body, left: size, md5: md5.New()}
	var err error
	if size <= maxSmall {
		if ch.blocks, err = in.next(make([]byte, blocksLength(size))); err == nil {
			err = d.takeSpace(size, spare)
		}
	} else {
		ch.kind, ch.large = largeObject, rand.Uint64()|1
		err = d.writeLarge(ch.large, &in, spare)
	}
	if err == nil {
		ch.Info = Info{Size: size, Modified: time.Now().UnixNano(), CRC32C: in.crc}
		in.md5.Sum(ch.MD5[:0])
		err = d.submit([]change{ch})
		if err != nil && ch.large != 0 && !errors.Is(err, errBroken) {
			d.removeLarge(ch.large)
		}
	}
	return ch.Info, err
}

// Room returns about how many more bytes Put takes.
func (d *Disk) Room() int64 { return max(d.free.Load()-d.reserveWith(0), 0) }

func fits(size, free, spare int64) bool {
	return free-size >= spare || size == 0 && free >= lastReserve
}

// takeSpace counts bytes that are about to be written, unless they would leave less than spare.
func (d *Disk) takeSpace(size, spare int64) error {
	for {
		free := d.free.Load()
		if !fits(size, free, spare) {
			return ErrFull
		}
		if d.free.CompareAndSwap(free, free-size) {
			return nil
		}
	}
}

func (d *Disk) writeLarge(id uint64, in *intake, spare int64) (err error) {
	f, err := os.OpenFile(d.largePath(id), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return asFull(err)
	}
	defer func() {
		if err = asFull(errors.Join(err, f.Close())); err != nil {
			d.removeLarge(id)
		}
	}()
	buffer := buffers.Get().(*chunkBuffer)
	defer buffers.Put(buffer)
	for leftAtSync := in.left; in.left > 0; {
		blocks, err := in.next(buffer[:])
		if err != nil {
			return err
		}
		if err := d.takeSpace(int64(len(blocks)), spare); err != nil {
			return err
		}
		if _, err := f.Write(blocks); err != nil {
			return err
		}
		if in.left > 0 && leftAtSync-in.left >= syncEvery {
			if err := d.sync(f); err != nil {
				return err
			}
			leftAtSync = in.left
		}
	}
	return errors.Join(d.sync(f), d.syncDir(d.largeDir()))
}

// intake turns a body into blocks.
type intake struct {
	body io.Reader
	left int64
	md5  hash.Hash
	crc  uint32
}

// next fills buffer, which has room for whole blocks or for all that is left.
func (in *intake) next(buffer []byte) ([]byte, error) {
	used := 0
	for in.left > 0 && used < len(buffer) {
		data := buffer[used:][:min(in.left, blockSize)]
		if _, err := io.ReadFull(in.body, data); errors.Is(err, io.EOF) {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
		in.md5.Write(data)
		in.crc = crc32.Update(in.crc, castagnoli, data)
		le.PutUint32(buffer[used+len(data):], crc32.Checksum(data, castagnoli))
		in.left -= int64(len(data))
		used += len(data) + crc32.Size
	}
	if in.left == 0 {
		var extra [1]byte
		if _, err := io.ReadFull(in.body, extra[:]); err == nil {
			return nil, errors.New("the body is longer than was said")
		} else if !errors.Is(err, io.EOF) {
			return nil, err
		}
	}
	return buffer[:used], nil
}
