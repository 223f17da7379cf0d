package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
)

// onlyHTTP2 spares the batcher a connection for each of the tens of thousands of writes that wait for a commit.
func onlyHTTP2() *http.Protocols {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	return &p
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
	type waiting struct {
		body      []byte
		committed chan struct{}
	}
	queue := make(chan waiting, 200_000)
	server := &http.Server{Protocols: onlyHTTP2(), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 2000}}
	server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		w := waiting{make([]byte, r.ContentLength), make(chan struct{})}
		if _, err := io.ReadFull(r.Body, w.body); err != nil {
			panic(http.ErrAbortHandler)
		}
		queue <- w
		<-w.committed
	})
	go func() { _ = server.Serve(listener) }()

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
