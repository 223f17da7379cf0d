package table

import (
	"encoding/binary"
	"testing"
)

func TestACensusCountsEachRemovedKeyOnce(t *testing.T) {
	for keys, slack := range map[int64]int64{0: 0, 1000: 0, sampledKeys + 1000: sampledKeys / 100} {
		secret, dug := GraveSecret{1}, make([]Grave, keys)
		for key := range dug {
			dug[key] = secret.Grave(binary.AppendUvarint(nil, uint64(key)), 1, 1)
		}
		var census GraveCensus
		for _, count := range []int64{keys / 10, keys / 10, keys} {
			census.Add(secret.Run(dug[:count]))
		}
		if got := census.Keys(); got < keys-slack || got > keys+slack || len(census.graves) > sampledKeys {
			t.Errorf("%d keys count as %d, by a sample of %d", keys, got, len(census.graves))
		}
	}
}
