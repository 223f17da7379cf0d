package rows

import "slices"

// A struct may gain hundreds of fields after millions of its values were stored. As real nulls those would take gigabytes,
// for which no one has made room. So the vector of a field may end before its entries do, and is null from there on.
//
// Those nulls become real if an entry with a value is added after them. Whatever gathers rows from several sources must
// therefore end its batch first. Batch.size charges them as if they were real, so it is enough to end a batch that is full.

// fewNulls is how many nulls at a field's end are not worth a copy of the rest.
const fewNulls = 1024

// shedNulls gives back the memory of the nulls at a field's end, if they are most of it.
func (v *Vector) shedNulls() {
	end := v.Len()
	for end > 0 && v.nulls[end-1] {
		end--
	}
	if v.Len()-end <= max(end, fewNulls) {
		return
	}
	v.truncate(end)
	v.nulls, v.nums, v.offsets = slices.Clone(v.nulls), slices.Clone(v.nums), slices.Clone(v.offsets)
}

// nullsBefore counts the nulls in b's fields that become real if next's rows are added to b.
func (b *Batch) nullsBefore(next *Batch) (n int) {
	for c := range b.Columns {
		have, added := b.Columns[c].inner, next.Columns[c].inner
		if have == nil {
			continue
		}
		for f := range have.Columns {
			if added.Columns[f].Len() > 0 {
				n += have.Rows - have.Columns[f].Len()
			}
		}
		n += have.nullsBefore(&added.Batch)
	}
	return n
}

// addBlock adds a write's block, for which m.incoming has been set, to the pending rows.
//
// Fields that were gained after the write do not count towards a full row group, or each small write might get a group of its
// own, and the footer would outgrow the memory. Instead the group ends before a block that would make too many of their nulls real.
func (m *Compactor) addBlock(d *decoder, from *block) error {
	if m.gained > OrdinaryBytes {
		next := NewBatch(m.out.schema)
		if err := d.appendBlock(next, from, nil); err != nil {
			return err
		}
		m.gained = max(m.gained-m.pending.nullsBefore(next)*valueSize, 0)
		if err := m.flushIfFull(); err != nil {
			return err
		}
	}
	asWritten := m.nestedSize()
	for i := range from.columns {
		if c := &from.columns[i]; c.encoding&^(hasNulls|compressed) == asEntries {
			asWritten += c.dataSize
		}
	}
	d.lost = false
	if err := d.appendBlock(m.pending, from, nil); err != nil {
		return err
	} else if d.lost {
		return errSchemaTooOld
	}
	m.gained += max(m.nestedSize()-asWritten, 0)
	return nil
}

// nestedSize is the dataSize of the pending rows in the nested columns that m.incoming lists.
func (m *Compactor) nestedSize() (n int) {
	for _, c := range m.incoming {
		if v := &m.pending.Columns[c]; v.inner != nil {
			n += v.nestedSize(m.pending.Rows)
		}
	}
	return n
}

// chargeGained readies the pending rows for others that addBlock does not bring.
func (m *Compactor) chargeGained() error {
	if m.gained == 0 {
		return nil
	}
	m.gained = 0
	return m.flushIfFull()
}

// WithoutEmptyFields returns b with narrower structs, which lack the fields that are null in all its rows. Its Schema and
// its hidden columns stay as they are. The result shares b's memory, and is only for spelling the rows.
func (b *Batch) WithoutEmptyFields() *Batch {
	narrow := b.Slice(0, b.Rows)
	for c := range narrow.Columns {
		if !b.Schema[c].ID.IsHidden() {
			narrow.Columns[c].dropEmptyFields(0, b.Rows)
		}
	}
	return narrow
}

// dropEmptyFields goes by the rows from lo up to hi. It changes nothing that v shares with the vector of which it is a copy.
func (v *Vector) dropEmptyFields(lo, hi int) {
	if v.inner == nil {
		return
	}
	kept := &entries{Batch: Batch{Rows: v.inner.Rows}}
	for f, field := range v.inner.Columns {
		from, to := min(int(v.offsets[lo]), field.Len()), min(int(v.offsets[hi]), field.Len())
		if v.Type.Repeats() || slices.Contains(field.nulls[from:to], false) {
			column := v.inner.Schema[f]
			field.dropEmptyFields(from, to)
			column.Type = field.Type
			kept.Schema, kept.Columns = append(kept.Schema, column), append(kept.Columns, field)
		}
	}
	v.Type, v.inner = v.Type.WithFields(kept.Schema), kept
}
