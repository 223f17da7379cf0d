package main

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math/bits"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/bench/load"
)

// verdict counts rows. A row is wrong if it was never sent, or was sent with other values.
type verdict struct {
	Acknowledged int64 `json:"acknowledged"`
	Lost         int64 `json:"lost"`
	Doubled      int64 `json:"doubled"`
	Wrong        int64 `json:"wrong"`
}

func checkFile(path string, trials []*trial) (verdict, error) {
	file, err := os.Open(path)
	if err != nil {
		return verdict{}, err
	}
	defer file.Close()
	return check(file, trials)
}

// check compares a whole table, as NDJSON, with all that the trials sent.
func check(table io.Reader, trials []*trial) (v verdict, err error) {
	found := make([][]atomic.Uint32, len(trials)) // for each write, a bit for each of its 30 rows at most
	for i, t := range trials {
		found[i] = make([]atomic.Uint32, len(t.Writes))
	}
	note := func(line []byte) {
		for i, t := range trials {
			if write, row, err := t.Identify(line); err == nil && write != load.Foreign && int(write) < t.sent {
				if found[i][write].Or(1<<row)&(1<<row) != 0 {
					atomic.AddInt64(&v.Doubled, 1)
				}
				return
			}
		}
		atomic.AddInt64(&v.Wrong, 1)
	}
	var checkers sync.WaitGroup
	chunks := make(chan []byte)
	for range runtime.GOMAXPROCS(0) {
		checkers.Go(func() {
			for chunk := range chunks {
				for line := range bytes.Lines(chunk) {
					note(bytes.TrimSuffix(line, []byte("\n")))
				}
			}
		})
	}
	lines := bufio.NewScanner(table)
	lines.Buffer(make([]byte, 1<<20), 1<<20)
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		end := bytes.LastIndexByte(data, '\n') + 1
		if end == 0 && atEOF && len(data) > 0 {
			return 0, nil, errors.New("the last row is cut short")
		} else if end == 0 {
			return 0, nil, nil
		}
		return end, bytes.Clone(data[:end]), nil
	})
	for lines.Scan() {
		chunks <- lines.Bytes()
	}
	close(chunks)
	checkers.Wait()
	for i, t := range trials {
		for write, w := range t.Writes {
			if t.acked[write] {
				v.Acknowledged += int64(w.Rows)
				v.Lost += int64(int(w.Rows) - bits.OnesCount32(found[i][write].Load()))
			}
		}
	}
	return v, lines.Err()
}
