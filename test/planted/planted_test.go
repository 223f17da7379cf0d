// Package planted shows that the tests can fail. Each patch in this folder takes one rule out of the
// code, and names a test that must then fail:
//
//	# what the bug is
//	# caught by: go test ./test/sim -run TestScripts/07
//	(the output of git diff -U1)
//
// The arguments are split at spaces, and no shell sees them. The tree is never changed: the patched
// files reach the compiler as an overlay. Run it with `make test-planted`.
package planted

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

var plant = flag.Bool("plant", false, "run each patch's test, and not only see that the patch applies")

const root = "../.."

var (
	header    = regexp.MustCompile(`^# .+\n# caught by: go test (.+)\n`)
	fileStart = regexp.MustCompile(`(?m)^(?:diff .*\n)?(?:index .*\n)?--- a/.*\n\+\+\+ b/`)
	hunkStart = regexp.MustCompile(`(?m)^@@ -`)
	failure   = regexp.MustCompile(`(?m)^\s*--- FAIL|^panic: |^fatal error: `)
)

func TestCaught(t *testing.T) {
	paths, _ := filepath.Glob("*.patch")
	if len(paths) == 0 {
		t.Fatal("there are no patches")
	}
	var baselines sync.Map
	for _, path := range paths {
		t.Run(strings.TrimSuffix(path, ".patch"), func(t *testing.T) {
			t.Parallel()
			patch := read(t, path)
			match := header.FindStringSubmatch(patch)
			if match == nil {
				t.Fatal("its first two lines must say what the bug is, and which test catches it")
			}
			args, overlay := match[1], overlayOf(t, patch)
			if !*plant {
				return
			}
			// A test that fails anyway would seem to catch everything.
			baseline, _ := baselines.LoadOrStore(args, sync.OnceValues(func() (string, error) { return goTest(args, "") }))
			if output, err := baseline.(func() (string, error))(); err != nil {
				t.Fatalf("go test %s fails without the bug:\n%s", args, output)
			}
			switch output, err := goTest(args, "-overlay="+overlay); {
			case err == nil:
				t.Errorf("go test %s does not catch it:\n%s", args, output)
			case !failure.MatchString(output):
				t.Errorf("it does not compile:\n%s", output)
			}
		})
	}
}

// goTest passes its flag in the environment, so that it also reaches a test that builds the program.
func goTest(args, goFlag string) (string, error) {
	cmd := exec.Command("go", append([]string{"test", "-count=1", "-vet=off", "-failfast", "-timeout=4m"}, strings.Fields(strings.ReplaceAll(args, "'", ""))...)...)
	cmd.Dir = root
	cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" "+goFlag, "TEST_TURNTABLE_BINARY=", "GOMAXPROCS=2")
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// overlayOf writes patched copies of the files, and returns the path of their list.
func overlayOf(t *testing.T, patch string) string {
	dir, replace := t.TempDir(), map[string]string{}
	for i, file := range fileStart.Split(patch, -1)[1:] {
		hunks := hunkStart.Split(file, -1)
		path, _ := filepath.Abs(filepath.Join(root, strings.TrimSpace(hunks[0])))
		lines := strings.Split(read(t, path), "\n")
		for _, hunk := range slices.Backward(hunks[1:]) {
			lines = apply(t, lines, hunk)
		}
		replace[path] = write(t, dir, fmt.Sprint(i, ".go"), []byte(strings.Join(lines, "\n")))
	}
	if len(replace) == 0 {
		t.Fatal("it changes no file")
	}
	list, _ := json.Marshal(map[string]any{"Replace": replace})
	return write(t, dir, "overlay.json", list)
}

// apply finds a hunk by its text. Its line number only decides between several such places.
func apply(t *testing.T, lines []string, hunk string) []string {
	body := strings.Split(strings.TrimSuffix(hunk, "\n"), "\n")
	near, _ := strconv.Atoi(body[0][:strings.IndexAny(body[0], ", ")])
	var before, after []string
	for _, line := range body[1:] {
		text := line[min(1, len(line)):]
		if !strings.HasPrefix(line, "+") {
			before = append(before, text)
		}
		if !strings.HasPrefix(line, "-") {
			after = append(after, text)
		}
	}
	at := -1
	for i := range len(lines) - len(before) + 1 {
		if slices.Equal(lines[i:i+len(before)], before) && (at < 0 || i-near < near-at) {
			at = i
		}
	}
	if at < 0 || len(before) == 0 {
		t.Fatalf("it does not apply, since the code no longer has:\n%s", strings.Join(before, "\n"))
	}
	return slices.Replace(lines, at, at+len(before), after...)
}

func read(t *testing.T, path string) string {
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

func write(t *testing.T, dir, name string, b []byte) string {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, b, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
