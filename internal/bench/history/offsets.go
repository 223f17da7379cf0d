package history

// FindOffsets sets the Version of some Kafka batches' acknowledgments, each of which must name the offset that the history has for its write.
func (f *Findings) FindOffsets(table string, chain []Version, told []*Attempt, key func(write int32) string) {
	type batch struct {
		key    string
		offset int64
	}
	versions := map[batch]uint64{}
	for _, v := range chain {
		for _, e := range v.Writes {
			if e.Offset != nil {
				versions[batch{e.Key, *e.Offset}] = v.Version
			}
		}
	}
	for _, a := range told {
		if version, found := versions[batch{key(a.Write), a.Offset}]; found {
			a.Version = version
		} else {
			f.Add(Violationf(Misplaced, "%s was told the offset %d, where the history of %s does not have it", key(a.Write), a.Offset, table))
		}
	}
}
