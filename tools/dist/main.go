// Command dist builds a release: for each platform an archive, for Linux a container image too, the
// Python wheel, and their checksums. `make dist` runs it in the repository's root.
package main

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const mainPackage = "./cmd/turntable"

type platform struct{ os, arch string }

var platforms = []platform{{"linux", "amd64"}, {"linux", "arm64"}, {"darwin", "amd64"}, {"darwin", "arm64"}}

type release struct {
	version, commit string
	time            time.Time // the commit's, which every file gets so that two builds of it are the same
	out, scratch    string
}

func main() {
	log.SetFlags(0)
	var r release
	flag.StringVar(&r.version, "version", "", "the release's version")
	flag.StringVar(&r.commit, "commit", "", "the commit that is checked out")
	flag.StringVar(&r.out, "out", "", "the folder to make, which must not exist")
	flag.Parse()
	if r.version == "" || r.commit == "" || r.out == "" {
		log.Fatal("dist needs -version, -commit and -out, which `make dist` takes from a git checkout")
	}
	if err := r.build(); err != nil {
		log.Fatal(err)
	}
}

func (r *release) build() error {
	committed, err := run(nil, "git", "log", "-1", "--no-show-signature", "--format=%cI")
	if err != nil {
		return err
	}
	if r.time, err = time.Parse(time.RFC3339, committed); err != nil {
		return err
	}
	if err := os.Mkdir(r.out, 0o755); err != nil {
		return err
	}
	if r.scratch, err = os.MkdirTemp("", "turntable-dist-"); err != nil {
		return err
	}
	defer os.RemoveAll(r.scratch)

	for _, p := range platforms {
		if err := r.buildPlatform(p); err != nil {
			return fmt.Errorf("%s/%s: %w", p.os, p.arch, err)
		}
	}
	if err := r.buildWheel(); err != nil {
		return err
	}
	return r.writeChecksums()
}

func (r *release) buildPlatform(p platform) error {
	const linked = "-X github.com/turntable-db/turntable/internal/cli.linked"
	env := []string{"CGO_ENABLED=0", "GOOS=" + p.os, "GOARCH=" + p.arch}
	path := filepath.Join(r.scratch, "turntable")
	ldflags := fmt.Sprintf("-ldflags=-s -w %sVersion=%s %sCommit=%s", linked, r.version, linked, r.commit)
	// Four platforms are a lot to compile, and -p leaves a large machine room for other work.
	if _, err := run(env, "go", "build", "-p=6", "-trimpath", "-buildvcs=false", ldflags, "-o", path, mainPackage); err != nil {
		return err
	}
	program, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	licences, err := licences(env)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("turntable-%s-%s-%s", r.version, p.os, p.arch)
	if err := r.writeArchive(name, program, licences); err != nil || p.os != "linux" {
		return err
	}
	return r.writeImage(name, p, program, licences)
}

// buildWheel works in a copy, since setuptools would also pack what an earlier build has left in python/build.
func (r *release) buildWheel() error {
	files, err := tracked("python", "LICENSE")
	if err != nil {
		return err
	}
	source := filepath.Join(r.scratch, "python")
	for _, f := range files {
		path := filepath.Join(source, strings.TrimPrefix(f.name, "python/"))
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, f.data, 0o644); err != nil {
			return err
		}
	}
	env := []string{fmt.Sprint("SOURCE_DATE_EPOCH=", r.time.Unix())}
	_, err = run(env, "python3", "-m", "pip", "wheel", "--quiet", "--disable-pip-version-check", "--no-deps", "--wheel-dir", r.out, source)
	return err
}

// writeChecksums comes last, so a folder without them is a build that failed.
func (r *release) writeChecksums() error {
	built, err := os.ReadDir(r.out)
	if err != nil {
		return err
	}
	var sums bytes.Buffer
	for _, entry := range built {
		data, err := os.ReadFile(filepath.Join(r.out, entry.Name()))
		if err != nil {
			return err
		}
		fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(data), entry.Name())
	}
	fmt.Print(sums.String())
	return os.WriteFile(filepath.Join(r.out, "SHA256SUMS"), sums.Bytes(), 0o644)
}

// run returns what a command prints. It has env besides this process's environment.
func run(env []string, args ...string) (string, error) {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w", strings.Join(args, " "), err)
	}
	return strings.TrimSpace(string(out)), nil
}
