package rebase

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// maxAvroSize bounds a manifest or a list of them, and each of its blocks once decompressed.
	maxAvroSize = 16 << 20
	// maxAvroHeader has room for the widest table's columns. A schema takes ninety times its size to parse.
	maxAvroHeader = 1 << 20
	// maxAvroDepth is of types within types.
	maxAvroDepth = 8
	// An engine that drops one of our files copies the entries of all others in that manifest.
	maxEntries, maxURLBytes = 200_000, 32 << 20
)

// The values of an entry's Status and Content that matter here.
const (
	deletedStatus                 = 2
	dataContent, positionsContent = 0, 1
)

// entry is as much of a manifest's entry as is needed. iceberg-go's reader would keep all the
// statistics too, and has no bounds.
type entry struct {
	Status int `avro:"status"`
	// Snapshot is the one that added the file. In the manifest it is null if that is the manifest's own.
	Snapshot *int64 `avro:"snapshot_id"`
	File     struct {
		Content int    `avro:"content"`
		URL     string `avro:"file_path"`
		Format  string `avro:"file_format"`
		Rows    int64  `avro:"record_count"`
		Size    int64  `avro:"file_size_in_bytes"`
	} `avro:"data_file"`
}

type listEntry struct {
	URL      string `avro:"manifest_path"`
	Snapshot int64  `avro:"added_snapshot_id"`
}

// readSnapshot returns the live entries of the manifests in one of the engine's lists, but for those that it is told to skip.
func (c *Change) readSnapshot(ctx context.Context, list string, skip func(listEntry) bool) (live []entry, _ error) {
	var manifests []listEntry
	err := readAvro(ctx, c, list, func(e listEntry) error {
		if skip(e) {
			return nil
		}
		if len(manifests) == maxManifests {
			return table.Invalidf("a commit may add %d manifests", maxManifests)
		}
		manifests = append(manifests, e)
		_, err := c.stagedKey(e.URL, false)
		return err
	})
	entries, size := 0, 0
	for i := 0; i < len(manifests) && err == nil; i++ {
		err = readAvro(ctx, c, manifests[i].URL, func(e entry) error {
			entries, size = entries+1, size+len(e.File.URL)+len(e.File.Format)
			if entries > maxEntries || size > maxURLBytes {
				return table.Invalidf("the commit's manifests list too many files")
			}
			if e.Status != deletedStatus {
				e.Snapshot = cmp.Or(e.Snapshot, &manifests[i].Snapshot)
				live = append(live, e)
			}
			return nil
		})
	}
	return live, err
}

// readAvro calls each with the records of a staged file.
func readAvro[T any](ctx context.Context, c *Change, url string, each func(T) error) (err error) {
	key, err := c.stagedKey(url, false)
	if err != nil {
		return err
	}
	body, err := c.fetchStaged(ctx, key, maxAvroSize)
	if err != nil {
		return err
	}
	bad := func(why any) error {
		return table.Invalidf("%s is no Avro file of Iceberg's: %.200v", url, fmt.Sprint(why))
	}
	defer func() {
		if p := recover(); p != nil {
			err = bad(p)
		}
	}()
	in, err := withBareHeader(body)
	if err != nil {
		return bad(err)
	}
	r, err := ocf.NewReader(in, ocf.WithMaxBlockBytes(maxAvroSize), ocf.WithMaxDecompressedBlockBytes(maxAvroSize),
		ocf.WithReaderSchemaFunc(func(r *ocf.Reader) (*avro.Schema, error) {
			root := r.Schema().Root()
			if !isPlain(root, maxAvroDepth, false) {
				return nil, errAvroSchema
			}
			project(root, reflect.TypeFor[T]())
			return root.Schema()
		}))
	if err != nil {
		return bad(err)
	}
	defer func() { _ = r.Close() }() // It has only read memory.
	for ; ctx.Err() == nil; limit.Yield(ctx) {
		var record T
		if err := r.Decode(&record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return bad(err)
		}
		if err := each(record); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// isPlain reports whether reading a value of type n takes work in proportion to its bytes. The library cannot be
// interrupted within a record, and types that take no bytes can be multiplied without end, by arrays or by their names.
func isPlain(n *avro.SchemaNode, depth int, repeated bool) bool {
	var within []avro.SchemaNode
	switch n.Type {
	case "boolean", "int", "long", "float", "double", "bytes", "string":
		return true
	case "array":
		within, repeated = []avro.SchemaNode{*n.Items}, true
	case "union":
		within = slices.DeleteFunc(slices.Clone(n.Branches), func(b avro.SchemaNode) bool { return b.Type == "null" })
	case "record":
		for _, field := range n.Fields {
			within = append(within, field.Type)
		}
	default:
		return false
	}
	odd := func(m avro.SchemaNode) bool { return !isPlain(&m, depth-1, repeated) }
	return depth > 0 && (len(within) > 0 || !repeated) && !slices.ContainsFunc(within, odd)
}

// project takes the fields that the struct t lacks out of a record, so that the library skips them.
func project(record *avro.SchemaNode, t reflect.Type) {
	var kept []avro.SchemaField
	for _, field := range record.Fields {
		for wanted := range t.Fields() {
			if wanted.Tag.Get("avro") != field.Name {
				continue
			}
			if wanted.Type.Kind() == reflect.Struct {
				project(&field.Type, wanted.Type)
			}
			kept = append(kept, field)
		}
	}
	record.Fields = kept
}
