package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// file is an entry of an archive or an image. A name that ends in a slash is a folder's.
type file struct {
	name  string
	data  []byte
	mode  int64
	owner int
}

// tracked returns the files at or below the paths that git knows. A checkout may also hold a cluster's secrets.
func tracked(paths ...string) (files []file, err error) {
	names, err := run(nil, append([]string{"git", "ls-files", "-z", "--"}, paths...)...)
	if err != nil {
		return nil, err
	}
	for name := range strings.SplitSeq(strings.TrimSuffix(names, "\x00"), "\x00") {
		data, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		files = append(files, file{name: name, data: data, mode: 0o644})
	}
	return files, nil
}

// under returns the files as they are named inside a folder.
func under(folder string, files []file) []file {
	files = slices.Clone(files)
	for i := range files {
		files[i].name = path.Join(folder, files[i].name)
	}
	return files
}

func (r *release) writeTar(to io.Writer, files []file) error {
	w := tar.NewWriter(to)
	for _, f := range files {
		header := tar.Header{Name: f.name, Size: int64(len(f.data)), Mode: f.mode, Uid: f.owner, Gid: f.owner, ModTime: r.time}
		if err := w.WriteHeader(&header); err != nil {
			return err
		}
		if _, err := w.Write(f.data); err != nil {
			return err
		}
	}
	return w.Close()
}

// writeArchive keeps a checkout's layout, so the commands in deploy/README.md work in either.
func (r *release) writeArchive(name string, program []byte, licences []file) error {
	manual, err := tracked("README.md", "CHANGELOG.md", "deploy", "docs")
	if err != nil {
		return err
	}
	files := slices.Concat([]file{{name: "bin/turntable", data: program, mode: 0o755}}, licences, manual)
	var archive bytes.Buffer
	zipped := gzip.NewWriter(&archive)
	if err := errors.Join(r.writeTar(zipped, under(name, files)), zipped.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.out, name+".tar.gz"), archive.Bytes(), 0o644)
}
