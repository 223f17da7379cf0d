package main

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"io"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// user is the runAsUser of deploy/kubernetes.
const user = 65532

// writeImage writes an image of one layer, in the form of `docker save`. It has no base, and so no shell.
func (r *release) writeImage(archive string, p platform, program []byte, licences []file) error {
	var files []file
	for _, folder := range []string{"etc/", "etc/ssl/", "etc/ssl/certs/", "usr/", "usr/local/", "usr/local/bin/", "licenses/"} {
		files = append(files, file{name: folder, mode: 0o755})
	}
	files = append(files,
		file{name: "tmp/", mode: 0o1777},
		file{name: "data/", mode: 0o755, owner: user},
		file{name: "etc/passwd", mode: 0o644, data: fmt.Appendf(nil, "turntable:x:%d:%d::/data:/sbin/nologin\n", user, user)},
		file{name: "etc/group", mode: 0o644, data: fmt.Appendf(nil, "turntable:x:%d:\n", user)},
		file{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, data: roots()},
		file{name: "usr/local/bin/turntable", mode: 0o755, data: program},
	)
	var content bytes.Buffer
	if err := r.writeTar(&content, append(files, under("licenses", licences)...)); err != nil {
		return err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content.Bytes())), nil }
	layer, err := tarball.LayerFromOpener(open, tarball.WithCompressedCaching)
	if err != nil {
		return err
	}
	created := v1.Time{Time: r.time.UTC()}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: p.os, Architecture: p.arch, Created: created, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:       fmt.Sprintf("%d:%d", user, user), // as numbers, or Kubernetes can't tell that it is not root
			WorkingDir: "/data",
			Env:        []string{"PATH=/usr/local/bin"},
			Entrypoint: []string{"turntable"},
			Cmd:        []string{"--help"},
			Labels:     map[string]string{"org.opencontainers.image.version": r.version, "org.opencontainers.image.revision": r.commit},
		},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.Append(image, mutate.Addendum{Layer: layer, History: v1.History{Created: created, CreatedBy: "make dist"}}); err != nil {
		return err
	}
	tag, err := name.NewTag(fmt.Sprintf("turntable:%s-%s", r.version, p.arch))
	if err != nil {
		return err
	}
	return tarball.WriteToFile(filepath.Join(r.out, archive+".image.tar"), tag, image)
}

// roots returns Mozilla's root certificates as of tools/go.mod. This machine's own could include a private authority.
// A PEM file can't limit a root, so those that Mozilla trusts only in part are left out.
func roots() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}
