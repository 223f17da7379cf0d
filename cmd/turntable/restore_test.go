package main

import (
	"slices"
	"testing"
	"time"
)

func TestFailedAtIsAPastTimeOrHowLongAgo(t *testing.T) {
	now := time.Date(2027, 1, 8, 14, 30, 0, 0, time.UTC)
	for _, value := range []string{"25m", "2027-01-08T14:05:00Z", "2027-01-08T15:05:00+01:00"} {
		if at, err := parseFailedAt(value, now); err != nil || now.Sub(at) != 25*time.Minute {
			t.Errorf("%s gives %v, %v", value, at, err)
		}
	}
	for _, value := range []string{"-25m", "14:05", "2027-01-08T14:05:00", "2027-01-08T15:05:00Z"} {
		if at, err := parseFailedAt(value, now); err == nil {
			t.Errorf("%s gives %v", value, at)
		}
	}
}

func TestGivenPackStoresOverruleADamagedNote(t *testing.T) {
	at := backends{packStores: []string{"a", "b", "c"}}
	if urls, err := at.packStoreURLs("damaged"); err != nil || !slices.Equal(urls, at.packStores) {
		t.Errorf("got %v, %v", urls, err)
	}
}
