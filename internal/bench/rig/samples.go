package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/procfs"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

const sampleGap, metricsGap = 2 * time.Second, 10 * time.Second

// sample is what a machine has used since its last one. Where there is no /proc it has only zeros.
type sample struct {
	Second float64 `json:"second"`
	// These are seconds of all its cores. OnDisk is idle time with a disk request outstanding. Withheld is what its host gave to others.
	User     float64 `json:"user"`
	Kernel   float64 `json:"kernel"`
	OnDisk   float64 `json:"on_disk"`
	Idle     float64 `json:"idle"`
	Withheld float64 `json:"withheld"`
	// Part is the CPU of its node, catalog member or store. Rig is that of its generator, or of its node's way to the store.
	Part float64 `json:"part"`
	Rig  float64 `json:"rig"`
	// These are bytes: of its busiest network interface but loopback, and those that it has written to its disks.
	Sent     float64 `json:"sent"`
	Received float64 `json:"received"`
	Written  float64 `json:"written"`
	// Throttled is how many of its node's reads the store has refused for the limit on those.
	Throttled float64 `json:"throttled"`
	// These are the bytes in use at that moment. Disk has only those taken since the rig began.
	Memory float64 `json:"memory"`
	Disk   float64 `json:"disk"`
}

func (s *sample) counters() []*float64 {
	return []*float64{&s.User, &s.Kernel, &s.OnDisk, &s.Idle, &s.Withheld, &s.Part, &s.Rig, &s.Sent, &s.Received, &s.Written, &s.Throttled}
}

// add adds a sample that covers so many seconds.
func (s *sample) add(o sample, seconds float64) {
	for i, more := range o.counters() {
		*s.counters()[i] += *more
	}
	s.Second, s.Memory, s.Disk = s.Second+seconds, max(s.Memory, o.Memory), max(s.Disk, o.Disk)
}

func (m *machine) takeSamples(ctx context.Context) {
	last, free := m.readTotals(), freeDisk(m.Local.Work)
	for ticks := time.Tick(sampleGap); ctx.Err() == nil; <-ticks {
		now := m.readTotals()
		s := now
		for i, counter := range s.counters() {
			if before := *last.counters()[i]; *counter >= before { // Otherwise the part has been restarted.
				*counter -= before
			}
		}
		last, s.Disk = now, max(free-freeDisk(m.Local.Work), 0)
		m.board.mu.Lock()
		m.board.samples = append(m.board.samples, s)
		m.board.mu.Unlock()
	}
}

// readTotals returns a sample of all the time since the machine, or its part, started. What cannot be read stays 0.
func (m *machine) readTotals() (s sample) {
	s.Second = m.clock().Seconds()
	if front := m.front.Load(); front != nil {
		s.Throttled = float64(front.Throttled())
	}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return s
	}
	stat, _ := fs.Stat()
	cpu := stat.CPUTotal
	s.User, s.Kernel, s.OnDisk, s.Idle, s.Withheld = cpu.User+cpu.Nice, cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Iowait, cpu.Idle, cpu.Steal
	interfaces, _ := fs.NetDev()
	for name, i := range interfaces {
		if name != "lo" && float64(i.TxBytes+i.RxBytes) > s.Sent+s.Received {
			s.Sent, s.Received = float64(i.TxBytes), float64(i.RxBytes)
		}
	}
	if memory, err := fs.Meminfo(); err == nil && memory.MemTotalBytes != nil && memory.MemAvailableBytes != nil {
		s.Memory = float64(*memory.MemTotalBytes - *memory.MemAvailableBytes)
	}
	s.Written, s.Rig = bytesWritten(), cpuSeconds(fs, os.Getpid())
	if part := m.part.Load(); part != nil {
		s.Part = cpuSeconds(fs, part.Info().Processes[0].PID)
	}
	return s
}

func cpuSeconds(fs procfs.FS, pid int) float64 {
	process, err := fs.Proc(pid)
	if err != nil {
		return 0
	}
	stat, _ := process.Stat()
	return stat.CPUTime()
}

func bytesWritten() (bytes float64) {
	text, _ := os.ReadFile("/proc/vmstat")
	_, kib, _ := strings.Cut(string(text), "\npgpgout ")
	_, _ = fmt.Sscan(kib, &bytes)
	return bytes * 1024
}

// freeDisk returns the bytes that are left where dir is, or will be.
func freeDisk(dir string) float64 {
	var fs syscall.Statfs_t
	if syscall.Statfs(dir, &fs) != nil && filepath.Dir(dir) != dir {
		return freeDisk(filepath.Dir(dir))
	}
	return float64(fs.Bavail) * float64(fs.Bsize)
}

// keepMetrics saves all of this machine's node's metrics at intervals, since the report has only the nodes' sums.
func (m *machine) keepMetrics(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := m.writeMetrics(ctx); err != nil {
			m.note("could not save its metrics: %v", err)
		}
	}()
	return func() { cancel(); <-done }
}

func (m *machine) writeMetrics(ctx context.Context) (err error) {
	config, err := trust.Files{Authority: m.Load.CAFile}.Dialing()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.Load.Nodes[m.place].URL+"/metrics", nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+m.Load.Token)
	file, err := os.Create(filepath.Join(m.Out, m.Name+"-metrics.txt.zst"))
	if err != nil {
		return err
	}
	out, _ := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1)) // The option is valid.
	defer func() { err = errors.Join(err, out.Close(), file.Close()) }()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config}, Timeout: askTimeout}
	defer client.CloseIdleConnections()
	_, _ = m.awaitStart(ctx) // It fails only with ctx, which ends the loop.
	for at := time.Duration(0); await(ctx, func() bool { return m.elapsed() >= at }) == nil && ctx.Err() == nil; at = m.elapsed().Truncate(metricsGap) + metricsGap {
		response, err := client.Do(request)
		if err != nil {
			continue // The node may be a fault's victim.
		}
		fmt.Fprintf(out, "# SECOND %.1f\n", m.elapsed().Seconds())
		_, _ = io.Copy(out, response.Body) // Likewise. An error of the file's comes again with Flush.
		if err := errors.Join(response.Body.Close(), out.Flush()); err != nil {
			return err
		}
	}
	return nil
}
