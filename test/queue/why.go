package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Some CI systems show only the end of a run's output. So its last lines say why each job failed.
const summaryLines, summaryWidth = 56, 300

func (r *report) summarize(failures []result) {
	for _, x := range failures {
		log, _ := os.ReadFile(x.job.log(r.logs)) // excerpt has reported any error
		reasons, each := keyLines(string(log), x.job.dir), summaryLines/len(failures)
		if each < 2 {
			r.printf("FAIL %s: %.*s\n", x.job.name, summaryWidth, reasons[0])
			continue
		}
		r.printf("FAIL %s (%.0f s, cores up to %.0f%% full)\n", x.job.name, x.wall.Seconds(), 100*x.fullest)
		for _, line := range reasons[:min(len(reasons), each-1, 2)] {
			r.printf("    %.*s\n", summaryWidth, line)
		}
	}
}

var (
	// verdict matches how the cases' runner, pytest, the other checkers and Go's runtime name a failure.
	verdict = regexp.MustCompile(`^(BUG |ERROR |FAILED |FAIL \w|panic: |fatal error: |WARNING: DATA RACE|\S+\.(go|py):\d+:\d+: )`)
	// goMessage matches what a Go test prints, whether it is a failure or not.
	goMessage = regexp.MustCompile(`^\s+(\w+_test\.go):(\d+): `)
	// racingFrame matches the project's own lines in a report of the race detector.
	racingFrame = regexp.MustCompile(`^\s+/\S*/((internal|client|cmd|test)/\S+\.go:\d+) \+0x`)
	// ending matches the last words of any failed command.
	ending = regexp.MustCompile(`^(make(\[\d+\])?: |FAIL\b|exit status |$)`)
)

// keyLines picks from a failed job's log the lines that say why, or else its last ones. There is at least one.
func keyLines(log, dir string) (key []string) {
	var last []string
	for line := range strings.Lines(log) {
		text := strings.TrimSpace(line)
		message, frame := goMessage.FindStringSubmatch(line), racingFrame.FindStringSubmatch(line)
		switch {
		case verdict.MatchString(line), message != nil && !onlyLogs(dir, message[1], message[2]):
			key = append(key, text)
		case frame != nil && len(key) > 0 && strings.HasSuffix(key[len(key)-1], "DATA RACE") && !strings.Contains(line, "@"):
			key[len(key)-1] += " at " + frame[1]
		case !ending.MatchString(text):
			last = append(last[max(len(last)-1, 0):], text)
		}
	}
	if len(key) == 0 && len(last) == 0 {
		return []string{"it printed nothing"}
	} else if len(key) == 0 {
		return last
	}
	return key
}

// onlyLogs looks at a test's source, since t.Log and t.Error print alike. Without a folder, any file of that name in test/ counts.
func onlyLogs(dir, file, line string) bool {
	paths := []string{filepath.Join(dir, file)}
	if dir == "" {
		paths, _ = filepath.Glob("test/*/" + file) // the pattern is well formed
	}
	n, _ := strconv.Atoi(line) // goMessage matches only digits
	return slices.ContainsFunc(paths, func(path string) bool {
		source, _ := os.ReadFile(path) // a message of unknown kind is shown
		lines := strings.Split(string(source), "\n")
		return n > 0 && n <= len(lines) && strings.Contains(lines[n-1], ".Log")
	})
}
