package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/up"
)

const slowSync = 500 * time.Millisecond

func needStrace(up.Config) error {
	if _, err := exec.LookPath("strace"); err != nil {
		return errors.New("needs strace")
	}
	return nil
}

func slowCatalogLeader(ctx context.Context, s *strike, _ []string) error {
	leader, err := s.catalogLeader(ctx)
	if err != nil {
		return err
	}
	return s.slowDisk(leader)
}

func (s *strike) catalogLeader(ctx context.Context) (up.Process, error) {
	for _, p := range s.cluster.Info().Role(up.RoleCatalog) {
		if etcd.Leading(ctx, strings.TrimPrefix(p.URL, "https://"), s.cluster.Trust()) {
			return p, nil
		}
	}
	return up.Process{}, errors.New("no member of the catalog says that it leads")
}

// slowDisk has strace hold up each of a part's syncs.
func (s *strike) slowDisk(p up.Process) error {
	var trace bytes.Buffer
	strace := exec.Command("strace", "-f", "-qq", "-p", strconv.Itoa(p.PID), "-e", "signal=none", "-e", "trace=fsync,fdatasync",
		"-e", fmt.Sprint("inject=fsync,fdatasync:delay_enter=", slowSync.Microseconds()))
	strace.Stderr = &trace
	if err := strace.Start(); err != nil {
		return err
	}
	s.undo = append(s.undo, func() error {
		// It ends by this signal, or has failed. Its trace tells which.
		_ = strace.Process.Signal(syscall.SIGTERM)
		_ = strace.Wait()
		if !strings.Contains(trace.String(), "DELAYED") {
			return fmt.Errorf("strace has delayed no sync of %s, for which it needs the right to trace it: %.200s", p.Name, trace.String())
		}
		return nil
	})
	return nil
}
