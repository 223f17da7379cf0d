package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const module = "github.com/turntable-db/turntable/"

// goPackage is what `go list` says of a package. This module's packages are named by their folders.
type goPackage struct {
	ImportPath                string
	Deps                      []string
	TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles []string
}

func (p goPackage) testImports() []string { return slices.Concat(p.TestImports, p.XTestImports) }

// startsServers reports whether the package's tests are heavy enough to be a job each.
func (p goPackage) startsServers() bool {
	return slices.ContainsFunc(p.testImports(), choice{"test/cluster", "internal/local/etcd/etcdtest"}.has)
}

// The Go tests are built in two modes, which are also the first parts of their jobs' names.
const plain, race = "go", "race"

func raceFlag(mode string) string { return fmt.Sprint("-race=", mode == race) }

// listPackages returns the packages of each mode.
func listPackages(ctx context.Context) (map[string][]goPackage, error) {
	all := map[string][]goPackage{}
	for _, mode := range []string{plain, race} {
		out, err := output(command(ctx, "go", "list", raceFlag(mode), "-json=ImportPath,Deps,TestImports,XTestImports,TestGoFiles,XTestGoFiles", "./..."))
		if err != nil {
			return nil, err
		}
		for decoder := json.NewDecoder(strings.NewReader(strings.ReplaceAll(out, module, ""))); decoder.More(); {
			var p goPackage
			if err := decoder.Decode(&p); err != nil {
				return nil, err
			}
			all[mode] = append(all[mode], p)
		}
	}
	return all, nil
}

// goJobs builds the command at the path turntable, and the chosen packages' tests, in one mode.
func (p plan) goJobs(ctx context.Context, mode, turntable string) (jobs []*job, err error) {
	// `go test -c` names a binary by the last part of its package's path, so namesakes go into different batches.
	var batches [][]goPackage
	namesakes := map[string]int{}
	for _, pkg := range p.packages[mode] {
		if len(pkg.TestGoFiles)+len(pkg.XTestGoFiles) == 0 || !p.reaches(mode+"/"+pkg.ImportPath) {
			continue
		}
		n := namesakes[path.Base(pkg.ImportPath)]
		if namesakes[path.Base(pkg.ImportPath)]++; n == len(batches) {
			batches = append(batches, nil)
		}
		batches[n] = append(batches[n], pkg)
	}
	// The cases and the Makefile's targets use the plain command too.
	if mode == plain || slices.ContainsFunc(slices.Concat(batches...), goPackage.startsServers) {
		if _, err := output(command(ctx, "nice", "go", "build", raceFlag(mode), "-o", turntable, "./cmd/turntable")); err != nil {
			return nil, err
		}
	}
	// See RaceOptions in test/cluster for the detector's option.
	env := []string{"TEST_TURNTABLE_BINARY=" + turntable, "GORACE=clear_shadow_mmap_threshold=67108864 " + os.Getenv("GORACE")}
	for n, batch := range batches {
		folder := filepath.Join(p.binaries, mode, fmt.Sprint(n)) + "/"
		build := []string{"nice", "go", "test", "-c", raceFlag(mode), "-ldflags=-s -w", "-o", folder}
		for _, pkg := range batch {
			build = append(build, "./"+pkg.ImportPath)
		}
		if _, err := output(command(ctx, build...)); err != nil {
			return nil, err
		}
		for _, pkg := range batch {
			more, err := p.packageJobs(ctx, mode, pkg, folder+path.Base(pkg.ImportPath)+".test", env)
			if err != nil {
				return nil, err
			}
			jobs = append(jobs, more...)
		}
	}
	return jobs, nil
}

var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

func (p plan) packageJobs(ctx context.Context, mode string, pkg goPackage, binary string, env []string) (jobs []*job, err error) {
	suite := mode + "/" + pkg.ImportPath
	newJob := func(name string, flags ...string) *job {
		args := slices.Concat([]string{binary, "-test.paniconexit0", "-test.timeout=40m"}, flags, p.testFlags)
		return &job{name: name, suite: suite, args: args, dir: pkg.ImportPath, env: env}
	}
	if !pkg.startsServers() {
		return []*job{newJob(suite, fmt.Sprint("-test.parallel=", min(len(p.cores), 8)))}, nil
	}
	list := command(ctx, binary, "-test.list=.")
	list.Dir = pkg.ImportPath
	list.Env = append(list.Environ(), "GORACE=atexit_sleep_ms=0")
	names, err := output(list)
	clustersAtOnce := fmt.Sprint("-test.parallel=", min(max(len(p.cores)/2, 1), 4))
	for _, name := range testName.FindAllString(names, -1) {
		jobs = append(jobs, newJob(suite+"/"+name, "-test.v", "-test.run=^"+name+"$", clustersAtOnce))
	}
	return jobs, err
}
