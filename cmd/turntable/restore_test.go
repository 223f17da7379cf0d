package main

import (
	"slices"
	"testing"
)

func TestGivenPackStoresOverruleADamagedNote(t *testing.T) {
	at := backends{packStores: []string{"a", "b", "c"}}
	if urls, err := at.packStoreURLs("damaged"); err != nil || !slices.Equal(urls, at.packStores) {
		t.Errorf("got %v, %v", urls, err)
	}
}
