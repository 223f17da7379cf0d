package rows

// Packed is one write's file within a pack.
type Packed struct {
	Bytes   []byte
	Records int64 // its rows and rejects
}

// SplitPack finds the files in a pack of which no version record is at hand. A pack does not say where they
// end, so this goes by the headers of their blocks. It returns false if the pack holds anything else.
func SplitPack(pack []byte) (files []Packed, ok bool) {
	var b block
	for start, at := 0, 0; at < len(pack); {
		// A block of one row starts with the same byte as a file. Such a block follows another of its file only if it
		// has a reject, whose field ids are too high to be read as a count, or in a file of over a megabyte.
		in := input{rest: pack[at+1:]}
		if pack[at] == compactFormat && b.read(&in) == nil {
			files, start = append(files, Packed{}), at
		} else if in = (input{rest: pack[at:]}); len(files) == 0 || b.read(&in) != nil {
			return nil, false
		}
		at = len(pack) - len(in.rest)
		last := &files[len(files)-1]
		last.Bytes, last.Records = pack[start:at], last.Records+int64(b.rows)
	}
	return files, true
}
