package main

import (
	"cmp"
	"context"
	_ "embed"
	"path"
	"slices"
	"strings"
)

//go:embed gate.txt
var gateRules string

// With the builds, these make about five minutes on 32 cores. A smaller machine runs the same jobs.
const (
	gateSeconds = 240
	gateWork    = 4000 // in seconds of one core
)

// allowance says how much a gate lets through.
type allowance struct {
	work   float64 // in seconds of one core, for the jobs that are picked
	always choice  // the jobs that need no picking
}

// gate ranks jobs by how near they are to a change.
type gate struct {
	allowance
	changed  choice // the tests of changed packages, and changed cases
	named    choice // what gate.txt names for the changed files
	affected choice // the Go tests that import a changed package, or start a command that does
}

// all returns the jobs that may run. A gate that is the whole check of a change spends its allowance even if few jobs are near.
func (g *gate) all() choice {
	if len(g.always) > 0 {
		return choice{"*"}
	}
	return slices.Concat(g.changed, g.named, g.affected)
}

// changedFiles includes what is not committed, and leaves out what base has gained since the two parted.
func changedFiles(ctx context.Context, base string) ([]string, error) {
	changed, err := output(command(ctx, "git", "diff", "--name-only", "--no-renames", "--merge-base", base, "--"))
	if err != nil {
		return nil, err
	}
	added, err := output(command(ctx, "git", "ls-files", "--others", "--exclude-standard"))
	return lines(changed + added), err
}

func newGate(files []string, packages map[string][]goPackage, rules string) *gate {
	g := &gate{allowance: allowance{work: gateWork}, changed: choice{"make/lint*", "go/test/docs", "go/test/guarantees"}}
	for _, rule := range lines(rules) {
		if words := strings.Fields(rule); slices.ContainsFunc(files, choice(words[:1]).has) {
			g.named = append(g.named, words[1:]...)
		}
	}
	byFolder, changedCode := map[string]goPackage{}, map[string]bool{}
	for _, pkg := range packages[plain] {
		byFolder[pkg.ImportPath] = pkg
	}
	for _, file := range files {
		if covers("test/cases", file) {
			g.changed = append(g.changed, caseName(file))
			continue
		}
		for folder := path.Dir(file); folder != "."; folder = path.Dir(folder) {
			if _, ok := byFolder[folder]; ok {
				g.changed = append(g.changed, plain+"/"+folder)
				changedCode[folder] = changedCode[folder] || !strings.HasSuffix(file, "_test.go")
				break
			}
		}
	}
	reachesChange := func(folder string) bool {
		return changedCode[folder] || slices.ContainsFunc(byFolder[folder].Deps, func(dep string) bool { return changedCode[dep] })
	}
	for _, pkg := range packages[plain] {
		uses := append(pkg.testImports(), pkg.ImportPath)
		if slices.Contains(uses, "test/cluster") {
			uses = append(uses, "cmd/turntable")
		}
		if slices.ContainsFunc(uses, reachesChange) {
			g.affected = append(g.affected, plain+"/"+pkg.ImportPath)
		}
	}
	return g
}

// price is a job's work, weighed by how unlikely it is to find a fault of this change.
func (g *gate) price(j *job) float64 {
	switch {
	case g.changed.has(j.name):
		return j.work() / 100
	case g.affected.has(j.name) && j.name == j.suite: // all the tests of a package
		return j.work() / 20
	case g.named.has(j.name):
		return j.work() / 5
	default:
		return j.work()
	}
}

// trim keeps the jobs that fit the gate's time, by rising price.
func (g *gate) trim(jobs []*job) (kept, left []*job) {
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(g.price(a), g.price(b)) })
	var work float64
	for _, j := range jobs {
		switch {
		case g.always.has(j.name):
			kept = append(kept, j)
		case j.seconds > gateSeconds || work+j.work() > g.work:
			left = append(left, j)
		default:
			kept, work = append(kept, j), work+j.work()
		}
	}
	return kept, left
}
