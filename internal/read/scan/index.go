package scan

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// slabBytes is about how much of a lookup index is made at a time.
const slabBytes = 4 << 20

// Index writes one lookup index with the filters of files, and returns the place of each. A filter
// that is in an index already is copied from there, a slab at a time. The others are made from
// their files and held in memory, so the caller must bound the sum of their rows.FilterSize.
func (s *Scanner) Index(ctx context.Context, id table.ID, key func() string, files []table.DataFile) ([]table.FilterPlace, error) {
	filters := make([]rows.FilterPart, len(files))
	for i := range files {
		if filters[i].File = &files[i]; rows.HasFilter(&files[i]) {
			filters[i].Offset = files[i].Filter.Offset
			continue
		}
		made, err := s.makeFilter(ctx, &files[i])
		if err != nil {
			return nil, err
		}
		filters[i].Stripes = new(made.Stripes())
	}
	places := rows.LayOutIndex(files)
	index := places[0].Index
	index.Object = rows.IndexKey(key())
	r, w := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := contain.Run(func() error { return s.writeIndex(ctx, id, w, index, files, filters) })
		w.CloseWithError(err)
		written <- err
	}()
	err := s.fetcher.store.Upload(ctx, index.Object, r)
	r.CloseWithError(err)
	if err := cmp.Or(<-written, err); err != nil {
		return nil, fmt.Errorf("writing a lookup index: %w", err)
	}
	return places, nil
}

// slabsOf returns into how many equal parts the keys are cut to go through an index.
func slabsOf(index *table.LookupIndex) int {
	n := 1
	for n < index.Stripes && int64(index.Stripes/n)*index.StripeSize > slabBytes {
		n *= 2
	}
	return n
}

func (s *Scanner) writeIndex(ctx context.Context, id table.ID, w io.Writer, index *table.LookupIndex,
	files []table.DataFile, filters []rows.FilterPart,
) error {
	inputs, slabs := archive.LookupIndexes(files), slabsOf(index)
	perSlab := index.Stripes / slabs
	var out []byte
	slab := 0
	for fetched, err := range s.slabs(ctx, id, inputs, slabs) {
		if err != nil {
			return err
		}
		for n, input := range inputs {
			for _, i := range input.Positions {
				if rows.HasFilter(&files[i]) {
					filters[i].Stripes = &fetched[n]
				}
			}
		}
		out = out[:0]
		for i := range perSlab {
			out = rows.AppendStripe(out, filters, slab*perSlab+i, index)
		}
		if _, err := w.Write(out); err != nil {
			return err
		}
		slab++
	}
	return nil
}

// slabs yields, for each of n equal parts of the keys in turn, the stripes of each input that have it.
func (s *Scanner) slabs(ctx context.Context, id table.ID, inputs []archive.Indexed, n int) iter.Seq2[[]rows.Stripes, error] {
	var bytes int64
	for _, x := range inputs {
		bytes += int64(max(1, x.Stripes/n)) * x.StripeSize
	}
	return ahead(ctx, s.spare, nil, readWindow, func(_ context.Context, add func(job[[]rows.Stripes]) error) error {
		for slab := range n {
			err := add(job[[]rows.Stripes]{bytes: bytes, requests: int64(len(inputs)), run: func(ctx context.Context) ([]rows.Stripes, error) {
				fetched := make([]rows.Stripes, len(inputs))
				var group contain.Group
				for i, x := range inputs {
					group.Go(func() (err error) {
						var extents []table.Extent
						fetched[i], extents = rows.StripesAround(x.LookupIndex, slab, n)
						fetched[i].Bytes, err = s.fetcher.fetch(ctx, x.Object, extents, false)
						err = cmp.Or(err, checkStripes(x.LookupIndex, fetched[i].Bytes))
						s.lostIndex(id, x.Object, err)
						return err
					})
				}
				return fetched, group.Wait()
			}})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// makeFilter reads the key columns of f.
func (s *Scanner) makeFilter(ctx context.Context, f *table.DataFile) (*rows.FileFilter, error) {
	o, err := s.openFile(ctx, f, []table.Extent{f.Footer}, false)
	if err != nil {
		return nil, err
	}
	groups := ahead(ctx, s.spare, nil, compactionWindow, func(_ context.Context, add func(job[*part]) error) error {
		for i := range o.footer.Groups {
			g := &o.footer.Groups[i]
			extents := g.KeyChunks()
			err := add(job[*part]{bytes: length(extents), requests: 1, run: func(ctx context.Context) (*part, error) {
				data, err := s.fetcher.fetch(ctx, f.Object, extents, false)
				return &part{group: g, data: data}, err
			}})
			if err != nil {
				return err
			}
		}
		return nil
	})
	filter := rows.NewFileFilter(f)
	for part, err := range groups {
		if err == nil {
			err = s.compactionCores.Acquire(ctx, 1)
		}
		if err != nil {
			return nil, err
		}
		err = filter.AddGroup(part.group, part.data)
		if s.compactionCores.Release(1); err != nil {
			return nil, fmt.Errorf("%s: %w", f.Object, err)
		}
	}
	return filter, nil
}

// VerifyIndex makes the filters of x's files again, and reports the first that x has otherwise.
// It compares checksums, so that it reads each byte once and holds one filter at a time.
func (s *Scanner) VerifyIndex(ctx context.Context, files []table.DataFile, x archive.Indexed) error {
	for _, i := range x.Positions {
		if !rows.HasFilter(&files[i]) {
			return fmt.Errorf("%s: has no room for the filter of %s", x.Object, files[i].Object)
		}
	}
	sums := make([]uint32, len(x.Positions))
	for fetched, err := range s.slabs(ctx, 0, []archive.Indexed{x}, slabsOf(x.LookupIndex)) {
		if err != nil {
			return err
		}
		for n, i := range x.Positions {
			stored := rows.FilterPart{File: &files[i], Stripes: &fetched[0], Offset: files[i].Filter.Offset}
			sums[n] = stored.Digest(sums[n], fetched[0].First, len(fetched[0].Bytes), x.Stripes)
		}
	}
	for n, i := range x.Positions {
		filter, err := s.makeFilter(ctx, &files[i])
		if err != nil {
			return err
		}
		if made := (rows.FilterPart{File: &files[i], Stripes: new(filter.Stripes())}); made.Digest(0, 0, x.Stripes, x.Stripes) != sums[n] {
			return fmt.Errorf("%s: its filter of %s does not fit that file's rows", x.Object, files[i].Object)
		}
	}
	return nil
}
