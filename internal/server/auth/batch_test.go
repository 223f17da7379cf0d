package auth

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
)

func TestAMillionTokensTakeUnder64MiB(t *testing.T) {
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	tokens, secrets := make([]*Token, MaxBatch), make([]string, MaxBatch)
	for i := range tokens {
		tokens[i] = &Token{Name: fmt.Sprintf("depot-%08d", i), Right: Append, Tables: []string{"scans"}, Producer: fmt.Sprintf("p%08d", i)}
	}
	stored, all := catalog.TokenBatch{Record: encodeBatch(tokens, secrets)}, make([]*batch, 1000)
	before, began := heap(), time.Now()
	for i := range all {
		all[i], _ = decodeBatch(stored)
	}
	took, held := time.Since(began), heap()-before
	if t.Logf("%d MiB, decoded in %v", held>>20, took); held > 64<<20 || all[0].len() != MaxBatch {
		t.Errorf("they take %d bytes", held)
	}
}

func TestABatchKeepsItsStoredFormAndDamageIsAnError(t *testing.T) {
	at := time.Unix(1_800_000_000, 0).UTC()
	record := encodeBatch([]*Token{
		{Name: "a", Right: Append, Tables: []string{"scans"}, Producer: "a", Created: at},
		{Name: "b", Right: Read, Producer: "p", Created: at, Expires: at},
	}, []string{"one", "two"})
	pbtest.Pinned(t, []string{fmt.Sprintf("%x", record)})
	for i := range record {
		record[i] ^= 0x12
		if b, err := decodeBatch(catalog.TokenBatch{Record: record}); err == nil {
			b.grant(b.len() - 1).token()
		} else if !errors.Is(err, errDamaged) {
			t.Error(err)
		}
		record[i] ^= 0x12
	}
}
