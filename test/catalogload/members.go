package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strconv"

	"github.com/prometheus/procfs"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/ports"
)

// Each member is a process of this program, with the cores of one of the peak day's machines.
const memberCommand, memberCores = "catalog", "8"

type members struct {
	trust     *trust.Trust
	addresses []string
	processes []*exec.Cmd
	dir       string
	release   func()
}

func startMembers() (_ *members, err error) {
	m, secret := new(members), trust.NewSecret()
	if m.trust, err = trust.New(secret); err != nil {
		return nil, err
	}
	var base int
	if base, m.release, err = ports.Reserve([]int{0, 1, 2, 3, 4, 5}); err != nil {
		return nil, err
	}
	if m.dir, err = os.MkdirTemp("", "catalogload"); err != nil {
		return nil, err
	}
	m.addresses = []string{ports.Loopback(base), ports.Loopback(base + 2), ports.Loopback(base + 4)}
	for i, address := range m.addresses {
		p := exec.Command(os.Args[0], append([]string{memberCommand, filepath.Join(m.dir, strconv.Itoa(i)), address}, m.addresses...)...)
		p.Env, p.Stderr = append(os.Environ(), "TURNTABLE_SECRET="+secret, "GOMAXPROCS="+memberCores), os.Stderr
		if _, err = p.StdinPipe(); err == nil {
			err = p.Start()
		}
		if err != nil {
			m.close()
			return nil, err
		}
		m.processes = append(m.processes, p)
	}
	return m, nil
}

// runMember takes its directory, its address and those of all. It ends with its parent, whose end closes its standard input.
func runMember(args []string) error {
	tr, err := trust.New(os.Getenv("TURNTABLE_SECRET"))
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	debug.SetGCPercent(400) // as in `turntable catalog`
	return etcd.Run(context.Background(), etcd.Config{Dir: args[0], Listen: args[1], Members: args[2:], Trust: tr, Log: slog.New(slog.DiscardHandler)})
}

// cpuSeconds returns what each member has used so far.
func (m *members) cpuSeconds() []float64 {
	used := make([]float64, len(m.processes))
	for i, p := range m.processes {
		if process, err := procfs.NewProc(p.Process.Pid); err == nil {
			stat, _ := process.Stat()
			used[i] = stat.CPUTime()
		}
	}
	return used
}

func (m *members) close() {
	for _, p := range m.processes {
		_ = p.Process.Kill()
		_ = p.Wait()
	}
	_ = os.RemoveAll(m.dir)
	m.release()
}
