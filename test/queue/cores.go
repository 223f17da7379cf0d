package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
)

// allowedCores lists the cores that this process may use, so that taskset confines the whole queue.
func allowedCores() (cores []int) {
	spans := fmt.Sprint("0-", runtime.NumCPU()-1)
	status, _ := os.ReadFile("/proc/self/status") // only Linux has it
	if found := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status); found != nil {
		spans = string(found[1])
	}
	for span := range strings.SplitSeq(spans, ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // a single core has no last
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, core)
		}
	}
	return cores
}

// pinTo returns the words that confine a command to some cores, or none on a system that cannot.
func pinTo(cores []int) []string {
	if _, err := exec.LookPath("taskset"); err != nil {
		return nil
	}
	names := make([]string, len(cores))
	for i, core := range cores {
		names[i] = strconv.Itoa(core)
	}
	return []string{"taskset", "-c", strings.Join(names, ",")}
}

// ticks says how cores have spent their time. Stolen time is what the host denied to a virtual machine.
type ticks struct{ worked, niced, idle, stolen float64 }

func (t ticks) plus(factor float64, u ticks) ticks {
	return ticks{t.worked + factor*u.worked, t.niced + factor*u.niced, t.idle + factor*u.idle, t.stolen + factor*u.stolen}
}

// granted is the share that the cores got of the time that they asked for.
func (t ticks) granted() float64 { return 1 - t.stolen/(t.worked+t.niced+t.stolen+1) }

// used is the share of the time that a new test could not have had. Work under nice would give way to it.
func (t ticks) used() float64 {
	return (t.worked + t.stolen) / (t.worked + t.niced + t.idle + t.stolen + 1)
}

// readTicks returns each core's ticks since boot.
func readTicks() map[int]ticks {
	all := map[int]ticks{}
	stat, _ := os.ReadFile("/proc/stat") // without it the weights alone decide
	for line := range strings.Lines(string(stat)) {
		var name string
		var user, nice, system, idle, wait, irq, soft, steal float64
		if _, err := fmt.Sscan(line, &name, &user, &nice, &system, &idle, &wait, &irq, &soft, &steal); err != nil {
			continue
		}
		if core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil {
			all[core] = ticks{worked: user + system + irq + soft, niced: nice, idle: idle + wait, stolen: steal}
		}
	}
	return all
}
