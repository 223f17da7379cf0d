package table

// Files has the places of some writes, by their objects.
type Files map[string][]File

// Add adds those of some records.
func (f Files) Add(records []Record) {
	for i := range records {
		for _, w := range records[i].Writes {
			if w.File.Length > 0 {
				f[w.File.Object] = append(f[w.File.Object], w.File)
			}
		}
	}
}
