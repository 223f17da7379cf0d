package main

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// Queue holds the writes for the next commit. It is served by net/rpc because tens of thousands of writes
// wait at once, and with a request of HTTP/2 for each, the driver fell behind before the table format did.
type Queue chan waiting

type waiting struct {
	body      []byte
	committed chan struct{}
}

// Append returns once the rows are committed.
func (q Queue) Append(body []byte, _ *bool) error { //nolint:unparam // net/rpc needs the result.
	w := waiting{body, make(chan struct{})}
	q <- w
	<-w.committed
	return nil
}

// batch is the front half of a batching server. The back half is a command that has a table format's library:
// it writes a byte to ask for a batch, reads a line with a size and that much NDJSON, and writes a byte once that is committed.
// A batch is all that arrived during the commit before it.
func batch(listen string, command []string) error {
	committer := exec.Command(command[0], command[1:]...)
	committer.Stderr = os.Stderr
	in, inErr := committer.StdinPipe()
	out, outErr := committer.StdoutPipe()
	if err := errors.Join(inErr, outErr, committer.Start()); err != nil {
		return err
	}
	const setPipeSize = 1031 // Linux's F_SETPIPE_SZ. The usual 64 KiB would make handing a large batch over slow.
	_, _ = unix.FcntlInt(in.(*os.File).Fd(), setPipeSize, 1<<20)
	awaitByte := func() error {
		_, err := out.Read(make([]byte, 1))
		return err
	}
	if err := awaitByte(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	queue := make(Queue, 200_000)
	if err := rpc.Register(queue); err != nil {
		return err
	}
	go rpc.Accept(listener)

	var rows []byte
	for {
		writes := []waiting{<-queue}
		for range len(queue) {
			writes = append(writes, <-queue)
		}
		rows = rows[:0]
		for _, w := range writes {
			rows = append(rows, w.body...)
		}
		_, sizeErr := fmt.Fprintln(in, len(rows))
		_, rowsErr := in.Write(rows)
		if err := errors.Join(sizeErr, rowsErr, awaitByte()); err != nil {
			return fmt.Errorf("commit: %w", err)
		}
		for _, w := range writes {
			close(w.committed)
		}
		if err := awaitByte(); err != nil {
			return err
		}
	}
}
