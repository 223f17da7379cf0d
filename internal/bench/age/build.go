package age

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// fewWrites take no time to encode, so a job of those does not wait for a core.
const fewWrites = 512

// jobs makes one table's objects side by side.
type jobs struct {
	*agedTable
	*errgroup.Group
	ctx context.Context
}

func (t *agedTable) newJobs(ctx context.Context) jobs {
	group, ctx := errgroup.WithContext(ctx)
	return jobs{t, group, ctx}
}

// start starts a job about some versions, once there is a core for it.
func (j jobs) start(first, last uint64, job func(context.Context) error) {
	var cores int64
	if from, to := j.writesOf(first, last); to-from > fewWrites {
		cores = 1
	}
	var err error
	if cores > 0 {
		err = j.cores.Acquire(j.ctx, cores)
	}
	j.Go(func() error {
		if err != nil {
			return err
		}
		defer j.cores.Release(cores)
		return retry(j.ctx, job)
	})
}

// retry allows for a machine that the ageing itself keeps so busy that the store's answers come late.
func retry(ctx context.Context, job func(context.Context) error) error {
	const tries = 4
	err := job(ctx)
	for i := 1; i < tries && store.IsTimeout(err) && ctx.Err() == nil; i++ {
		err = job(ctx)
	}
	return err
}

// namer names objects as a checkpoint at the end of the past would. Garbage collection spares them until the epoch has got there.
func (t *agedTable) namer(kind maintain.ObjectKind) func() string {
	return func() string { return maintain.NewKey(t.snap.ID, kind, t.objectsEpoch()) }
}

func (a *ageing) objectsEpoch() table.Epoch { return a.last + a.forecast.LeadEpochs }

// build stores the table's archive.
func (t *agedTable) build(ctx context.Context) error {
	layout := t.layout()
	if layout.Through == 0 {
		return nil
	}
	t.mark(layout.Through)
	m, work := &archive.Manifest{Files: make([]table.DataFile, len(layout.Files))}, t.newJobs(ctx)
	for i, f := range layout.Files {
		work.start(f.First, f.Last, func(ctx context.Context) (err error) {
			m.Files[i], err = t.uploadFile(ctx, f.First, f.Last)
			return err
		})
	}
	var segments [len(archive.AllSeries)][]segment
	for _, s := range archive.AllSeries {
		segments[s] = make([]segment, len(layout.Segments[s]))
		for i, p := range layout.Segments[s] {
			work.start(p.First, p.Last, func(ctx context.Context) (err error) {
				segments[s][i], err = t.makeSegment(ctx, s, p)
				return err
			})
		}
	}
	if err := work.Wait(); err != nil {
		return err
	}
	snap := t.snap
	snap.Tail = t.records(archive.History, layout.Through, layout.Through)
	for s := range segments {
		for _, p := range segments[s] {
			m.Segments[s] = append(m.Segments[s], p.final...)
			m.Extend(&snap, 1, nil, p.unsaved)
		}
	}
	if err := t.index(ctx, m); err != nil {
		return err
	}
	return retry(ctx, func(ctx context.Context) error { return t.save(ctx, m.Clone()) })
}

// segment is either final and stored, or goes into the manifest's object.
type segment struct {
	final   []archive.Segment
	unsaved archive.Addition
}

func (t *agedTable) makeSegment(ctx context.Context, s archive.Series, p archive.Segment) (segment, error) {
	var before []table.Name
	if s == archive.Producers && p.Final {
		before = t.producersBefore(p.First)
	}
	addition := archive.NewSeriesAddition(s, t.stretches(s, p.First, p.Last), before)
	if !p.Final {
		return segment{unsaved: addition}, nil
	}
	kind := maintain.RunObject
	if s == archive.History {
		kind = maintain.HistoryObject
	}
	final, err := t.archive.UploadFinal(ctx, s, addition, t.namer(kind))
	return segment{final: final}, err
}

func (t *agedTable) uploadFile(ctx context.Context, first, last uint64) (table.DataFile, error) {
	key := t.namer(maintain.DataObject)()
	r, w := io.Pipe()
	uploaded := make(chan error, 1)
	go func() {
		err := t.Store.Upload(ctx, key, r)
		r.CloseWithError(err)
		uploaded <- err
	}()
	f, err := t.encodeFile(w, first, last, func(rows.File) {})
	w.CloseWithError(err)
	if err = cmp.Or(<-uploaded, err); err == nil {
		from, to := t.writesOf(first, last)
		t.Done.Add(to - from)
	}
	f.Object = key
	return f, err
}

// encodeFile writes the data file of some versions, and shows each write's batch to seen.
func (t *agedTable) encodeFile(w io.Writer, first, last uint64, seen func(rows.File)) (table.DataFile, error) {
	schema, out := t.snap.Root.Schema, bufio.NewWriterSize(w, 64<<10)
	compactor := rows.NewCompactor(schema.Stored(), out, 0, t.rowsOf(first, last))
	place := rows.Place{FirstRow: t.firstRow(first)}
	var body []byte
	for place.Version = first; place.Version <= last; place.Version++ {
		for i, to := t.writesOf(place.Version, place.Version); i < to; i++ {
			write := t.Write(i)
			body = t.Past.AppendBody(body[:0], &write)
			batch, err := rows.FromNDJSON(schema, body)
			if err != nil {
				return table.DataFile{}, err
			}
			if err := compactor.AddFile(place, batch.Bytes); err != nil {
				return table.DataFile{}, err
			}
			seen(batch)
			place.FirstRow += table.RowID(batch.Rows)
		}
	}
	f, err := compactor.Close()
	return f, cmp.Or(err, out.Flush())
}

// index gives the final files their lookup indexes. Each first gets one of its own, since a shared one is made a file at a time.
func (t *agedTable) index(ctx context.Context, m *archive.Manifest) error {
	shared := t.forecast.Indexes(m.Files)
	var singles [][]int
	var replaced []string
	for _, i := range slices.Concat(shared...) {
		singles = append(singles, []int{i})
	}
	if err := t.indexEach(ctx, m, singles); err != nil {
		return err
	}
	shared = slices.DeleteFunc(shared, func(positions []int) bool { return len(positions) == 1 })
	for _, i := range slices.Concat(shared...) {
		replaced = append(replaced, m.Files[i].Filter.Object())
	}
	if err := t.indexEach(ctx, m, shared); err != nil {
		return err
	}
	const deleteBatch = 1000
	for keys := range slices.Chunk(replaced, deleteBatch) {
		if err := t.Store.Delete(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}

func (t *agedTable) indexEach(ctx context.Context, m *archive.Manifest, indexes [][]int) error {
	work := t.newJobs(ctx)
	for _, positions := range indexes {
		var files []table.DataFile
		for _, i := range positions {
			files = append(files, m.Files[i])
		}
		work.start(files[0].First, files[0].Last, func(ctx context.Context) error {
			places, err := t.scanner.Index(ctx, t.snap.ID, t.namer(maintain.LookupObject), files)
			for n, place := range places {
				m.SetFilter(positions[n], place)
			}
			return err
		})
	}
	return work.Wait()
}

// save stores the manifest, and what a checkpoint stores with it.
func (t *agedTable) save(ctx context.Context, m *archive.Manifest) (err error) {
	newKey := t.namer(maintain.ManifestObject)
	if t.forecast.ChunkDue(m) {
		if err := t.archive.SaveChunk(ctx, m, t.forecast.FinalFiles(m), newKey); err != nil {
			return err
		}
	}
	if t.manifest, err = t.archive.Save(ctx, m, newKey); err != nil {
		return err
	}
	t.head = m.Head
	return t.Store.Put(ctx, table.SpareKey(t.manifest), nil)
}
