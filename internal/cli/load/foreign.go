package load

import (
	"bytes"
	"errors"
	"regexp"
)

// foreignStarts are the first bytes of what people try to load, and what to do about each.
var foreignStarts = []struct{ start, advice string }{
	{"PK\x03\x04", "a zip archive, or a spreadsheet: unpack it, as with `unzip -p FILE | turntable load --table NAME`, or save it as CSV"},
	{"\x28\xb5\x2f\xfd", "compressed with zstd: use `zstdcat FILE | turntable load --table NAME`"},
	{"\xfd7zXZ\x00", "compressed with xz: use `xzcat FILE | turntable load --table NAME`"},
	{"BZh91AY", "compressed with bzip2: use `bzcat FILE | turntable load --table NAME`"},
	{parquetMagic, "gzipped Parquet: use `zcat FILE | turntable load --table NAME`"},
	{"```", "in a Markdown code fence: remove its first and last lines"},
	{"\xd0\xcf\x11\xe0", "a spreadsheet: save it as CSV"},
	{"ARROW1\x00", "an Arrow file: save it as Parquet"},
	{"\xff\xff\xff\xff", "an Arrow stream: save it as Parquet, CSV or NDJSON"},
	{"Obj\x01", "an Avro file: save it as Parquet"},
	{"7z\xbc\xaf\x27\x1c", "a 7z archive: unpack it"},
	{"Rar!\x1a\x07", "a RAR archive: unpack it"},
	{"\x04\x22\x4d\x18", "compressed with LZ4: use `lz4cat FILE | turntable load --table NAME`"},
	{"SQLite format 3\x00", "an SQLite database: export its table as CSV"},
}

var commentAboveJSON = regexp.MustCompile(`^(?:(?://|#).*\n\s*)+(?:\[\s*)?\{\s*"`)

// checkNotForeign names what an input is, where reading it as CSV would give a baffling error.
func checkNotForeign(start []byte) error {
	for _, f := range foreignStarts {
		if bytes.HasPrefix(start, []byte(f.start)) {
			return errors.New("it is " + f.advice)
		}
	}
	const tarMagicAt = 257
	if magic := start[min(len(start), tarMagicAt):]; bytes.HasPrefix(magic, []byte("ustar\x00")) || bytes.HasPrefix(magic, []byte("ustar  \x00")) {
		return errors.New("it is a tar archive: unpack it with `tar -xf FILE`, and load its files")
	}
	if commentAboveJSON.Match(start) {
		return errors.New("it is JSON below a comment, which JSON can't have: remove the comment")
	}
	return nil
}
