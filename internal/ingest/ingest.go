// Package ingest makes a write's file durable in the store, before and outside any turn.
package ingest

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const probeEvery = 200 * time.Millisecond

// Config is what an Uploader stands on.
type Config struct {
	Store store.Store
	Epoch func() table.Epoch
}

// Uploaded says where a file is.
type Uploaded struct {
	File  table.File
	Epoch table.Epoch
}

// Uploader is safe for concurrent use.
type Uploader struct {
	config  Config
	process string // keeps this process's keys apart from all others
	serial  atomic.Uint64
	trouble atomic.Pointer[error] // why the store is thought to be down
}

// New returns an uploader that counts the store as down until Run has reached it.
func New(c Config) *Uploader {
	u := &Uploader{config: c, process: strings.ToLower(rand.Text()[:13])}
	u.note(fmt.Errorf("not reached yet"))
	return u
}

// Ready is nil unless the latest upload failed, and no probe has succeeded since.
func (u *Uploader) Ready() error {
	if err := u.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

func (u *Uploader) note(err error) error {
	if err == nil {
		u.trouble.Store(nil)
		return nil
	}
	err = fmt.Errorf("%w: it cannot write to the store: %w", table.ErrUnavailable, err)
	u.trouble.Store(&err)
	return err
}

// Run probes the store whenever it is thought to be down, until ctx ends.
func (u *Uploader) Run(ctx context.Context) {
	for {
		if epoch := u.config.Epoch(); u.Ready() != nil && epoch != 0 {
			_ = u.note(u.config.Store.Put(ctx, u.newKey(epoch), nil))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(probeEvery):
		}
	}
}

func (u *Uploader) newKey(e table.Epoch) string {
	return table.PackPrefixOf(e) + u.process + "-" + strconv.FormatUint(u.serial.Add(1), 36)
}

// Upload returns once file is durable, in an object of its own.
func (u *Uploader) Upload(ctx context.Context, file []byte) (Uploaded, error) {
	epoch := u.config.Epoch()
	key := u.newKey(epoch)
	if err := u.config.Store.Put(ctx, key, file); err != nil {
		if ctx.Err() != nil {
			return Uploaded{}, context.Cause(ctx)
		}
		return Uploaded{}, u.note(err)
	}
	return Uploaded{File: table.File{Object: key, Length: int64(len(file)), Checksum: table.Checksum(file)}, Epoch: epoch}, nil
}
