package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/ports"
	"github.com/turntable-db/turntable/internal/table"
)

// Each member of the catalog, and each node, is a process of this program with the cores of one of the peak day's machines.
const (
	members, nodes, zones, columns = 3, 12, 3, 8
	machineCores                   = "8"
	// partVariable tells a process which it is: first come the members. It also has the first port and the directory.
	partVariable = "CATALOGLOAD_PART"
)

// site is what all the processes share.
type site struct {
	trust *trust.Trust
	port  int
	dir   string

	// These are in shared memory. start is in Unix nanoseconds, and landed has each table's last version that was answered.
	ready, start *atomic.Uint64
	landed       []atomic.Uint64
}

func openSite(secret string, port int, dir string) (_ *site, err error) {
	s, size := &site{port: port, dir: dir}, 2+*tables
	if s.trust, err = trust.New(secret); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "shared"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(8 * size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, 8*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	shared := unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[0])), size)
	s.ready, s.start, s.landed = &shared[0], &shared[1], shared[2:]
	return s, nil
}

func (s *site) memberAddresses() (all []string) {
	for i := range members {
		all = append(all, ports.Loopback(s.port+2*i))
	}
	return all
}

func (s *site) catalogConfig() catalog.Config {
	config := catalog.Config{TLS: s.trust.ClientTLS()}
	for _, address := range s.memberAddresses() {
		config.Endpoints = append(config.Endpoints, "https://"+address)
	}
	return config
}

func (s *site) view() member.View {
	view := member.View{ID: 1, Format: table.Format(*format)}
	for i := range nodes {
		view.Members = append(view.Members, member.Member{
			Incarnation: table.Incarnation(i + 1), Address: ports.Loopback(s.port + 2*members + i), Zone: strconv.Itoa(i % zones),
		})
	}
	return view
}

func (s *site) awaitStart() time.Time {
	for s.start.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	return time.Unix(0, int64(s.start.Load()))
}

func newTables(s *site) []tableState {
	var schema table.Schema
	for i := range columns {
		schema = append(schema, table.Column{Name: fmt.Sprint("column_", i), Type: table.Type{Primitive: table.String}})
	}
	all := make([]tableState, *tables)
	for i := range all {
		name := fmt.Sprint("bench_", i)
		all[i] = tableState{id: table.ID(i + 1), name: name, landed: &s.landed[i], root: table.NewRoot(name, schema)}
	}
	return all
}

// spawn starts a part, and returns its output.
func (s *site) spawn(secret string, part int) (_ *exec.Cmd, output io.Reader, err error) {
	p := exec.Command(os.Args[0], os.Args[1:]...)
	p.Env = append(os.Environ(), "TURNTABLE_SECRET="+secret, "GOMAXPROCS="+machineCores, fmt.Sprintf("%s=%d %d %q", partVariable, part, s.port, s.dir))
	if p.Stderr = os.Stderr; part >= members {
		output, err = p.StdoutPipe()
	}
	if err == nil {
		_, err = p.StdinPipe()
	}
	if err == nil {
		err = p.Start()
	}
	return p, output, err
}

// runPart takes the value of partVariable. It ends with its parent, whose end closes its standard input.
func runPart(description string) error {
	var (
		part, port int
		dir        string
	)
	if _, err := fmt.Sscanf(description, "%d %d %q", &part, &port, &dir); err != nil {
		return err
	}
	s, err := openSite(os.Getenv("TURNTABLE_SECRET"), port, dir)
	if err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	if part >= members {
		runNode(s, part-members)
	}
	debug.SetGCPercent(400) // as in `turntable catalog`
	return etcd.Run(context.Background(), etcd.Config{
		Dir: filepath.Join(dir, strconv.Itoa(part)), Listen: s.memberAddresses()[part], Members: s.memberAddresses(), Trust: s.trust, Log: slog.New(slog.DiscardHandler),
	})
}

// cpuSeconds returns what each process has used so far.
func cpuSeconds(processes []*exec.Cmd) []float64 {
	used := make([]float64, len(processes))
	for i, p := range processes {
		if process, err := procfs.NewProc(p.Process.Pid); err == nil {
			stat, _ := process.Stat()
			used[i] = stat.CPUTime()
		}
	}
	return used
}
