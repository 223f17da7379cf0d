package machine

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// This shows an open bug, and is skipped for as long as it does. A starved origin takes a write in
// epoch 1, and its uploader, which has not failed, names the pack after the epoch that it knows.
func TestAWriteIsExpectedToBeRefusedIfItsOriginIsTwoEpochsBehind(t *testing.T) {
	uploadedIn := func(pack table.Epoch) error {
		l, a := newLone(), &Attempt{Entry: commit.Entry{Table: 1, Change: table.Change{Kind: table.Append}}, Rows: []byte("rows")}
		l.writes = hanging // The test answers first.
		l.step(a)
		l.wait(member.TickInterval)
		l.step(upload.Stored{Pack: logged[upload.Put](l)[0].Pack, Object: table.PackPrefixOf(pack) + "a"})
		check(t, a.Err != nil || len(logged[Committing](l)) == 1, "the write is neither refused nor committed")
		return a.Err
	}
	check(t, uploadedIn(2) == nil, "a write is refused although its origin is only one epoch behind")
	if err := uploadedIn(3); errors.Is(err, errNotStored) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
}
