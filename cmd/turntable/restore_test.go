package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/recovery/backup"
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

func TestAPrintedCommandGivesAShellTheColumnsOwnName(t *testing.T) {
	for _, column := range []string{"at", "two words", "$HOME", "`echo x`", "it's $(echo x)", `a"b\c`, "tab\there", "é\n!!"} {
		var printed strings.Builder
		report := &backup.Report{Tables: []backup.Outcome{{Table: "scans", Retention: &backup.Rule{Column: column, Keep: "1h"}}}}
		if err := printRestored(&printed, report); err != nil {
			t.Fatal(err)
		}
		_, command, _ := strings.Cut(strings.TrimSuffix(printed.String(), "\nStart the nodes.\n"), "confirm it:\n")
		got, err := exec.CommandContext(t.Context(), "sh", "-c", `turntable() { printf %s "$4"; }; `+command).Output()
		if string(got) != column || err != nil {
			t.Errorf("%s gives %q, %v", command, got, err)
		}
	}
}
