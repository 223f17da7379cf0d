package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

//go:embed times.txt
var recordedTimes string

// times has the costs of jobs. The cost under a shorter name stands for the jobs below it that have none.
type times map[string]cost

func parseTimes(text string) (times, error) {
	known := times{}
	for _, line := range lines(text) {
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &name, &c.seconds, &c.weight); err != nil {
			return nil, fmt.Errorf("times.txt has %q: %w", line, err)
		}
		known[name] = c
	}
	return known, nil
}

// lines leaves out comments and empty lines.
func lines(text string) []string {
	return slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return line == "" || line[0] == '#' })
}

// alone is a weight beside which no other job fits. Such a job runs first, or the queue would have to drain for it.
const alone = 60

// leastWeights are for the jobs whose bursts are far above their averages.
var leastWeights = map[string]float64{
	"*":                                         0.4,
	"make/test-cuts":                            alone, // it starts a cluster for every three cores
	"make/test-cuts-crowded":                    alone,
	"cases/long/joiners-*":                      alone, // dozens of nodes must have certain cores to themselves
	"cases/long/checkpoints-starve-*":           alone, // These load 16 cores to their limit.
	"cases/long/a-slow-node-makes-*":            alone,
	"cases/long/a-starved-node-keeps-*":         alone,
	"cases/long/batches-*-take-all-connections": alone,
	"cases/long/errands*":                       3,
	"make/test-independent-*":                   6, // four clusters and their clients
	"cases/*/holds-every-consumer-*":            4, // Spark and four other consumers start at once
	"go/test/memory":                            2,
	"cases/*/mixed-history-*":                   3, // each begins with twelve Pythons and a JVM
	"go/test/neighbours":                        4, // a flood must find the four cores that each node is given
}

func (t times) estimate(j *job) cost {
	c := cost{seconds: 30, weight: 2}
	for name := j.name; name != "."; name = path.Dir(name) {
		if known, ok := t[name]; ok {
			c = known
			break
		}
	}
	if _, measured := t[j.name]; !measured {
		c.seconds = cmp.Or(j.seconds, c.seconds) // a case may say how long it takes
	}
	for pattern, least := range leastWeights {
		if covers(pattern, j.name) {
			c.weight = max(c.weight, least)
		}
	}
	return c
}

// formatTimes gives each long job a line, and each suite one for the average of its short jobs.
func formatTimes(results []result) string {
	groups := map[string][]result{}
	for _, r := range results {
		name := r.job.suite
		if r.wall >= 10*time.Second {
			name = r.job.name
		}
		if r.err == nil {
			groups[name] = append(groups[name], r)
		}
	}
	var text strings.Builder
	text.WriteString("# Written by the queue: name, seconds, cores kept busy. See README.md.\n")
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		wall, cpu := total(groups[name])
		fmt.Fprintf(&text, "%s %.0f %.1f\n", name, max(wall/float64(len(groups[name])), 1), cpu/wall)
	}
	return text.String()
}

// total returns seconds.
func total(results []result) (wall, cpu float64) {
	for _, r := range results {
		wall, cpu = wall+r.wall.Seconds(), cpu+r.cpu.Seconds()
	}
	return wall, cpu
}
