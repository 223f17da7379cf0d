package interchange

import (
	"strconv"
	"strings"
)

// A line of CSV means nothing without its header, so a reject's error ends with a note of it. Only a write's
// first reject spells it out, or a long header would be stored millions of times. That is enough, because a
// write's rejects stay in order and are deleted together. As part of the error, the note also
// outlasts a compaction by a release that does not know of it.

const (
	headerNoteStart = ` [CSV with the header "`
	sameHeaderNote  = ` [CSV with the same header]`
)

func headerNote(header []byte) string {
	return headerNoteStart + strconv.Quote(string(header))[1:] + "]"
}

// HeaderOfReject reads the note in a reject's error. earlier is the header of the CSV reject before it.
// isCSV is false if there is no note, as for JSON and for the CSV that was diverted before there were notes.
func HeaderOfReject(errorText, earlier string) (header string, isCSV bool) {
	if strings.HasSuffix(errorText, sameHeaderNote) {
		return earlier, true
	}
	at := strings.LastIndex(errorText, headerNoteStart)
	if at < 0 || !strings.HasSuffix(errorText, "]") {
		return "", false
	}
	header, err := strconv.Unquote(errorText[at+len(headerNoteStart)-1 : len(errorText)-1])
	return header, err == nil
}
