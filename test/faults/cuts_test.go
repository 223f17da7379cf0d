package faults

import (
	"os"
	"testing"
	"time"
)

func needFirewall(t *testing.T) {
	if os.Getenv("TEST_CUTS") == "" {
		t.Skip("needs a firewall: run `make test-cuts`")
	}
}

// isCrowded reports whether `make test-cuts-crowded` runs a cluster on every core, where stalls of over 15 s are a known bug.
func isCrowded() bool { return os.Getenv("TEST_CUTS") == "crowded" }

func underCut(t *testing.T, nodes int, fault string) {
	needFirewall(t)
	underLoad(t, nodes, fault)
}

func TestCutHolderOffFromItsPeers(t *testing.T)   { underCut(t, 3, "cut-node") }
func TestCutHolderOffFromEverything(t *testing.T) { underCut(t, 3, "cut-all") }
func TestCutHolderOffFromTheCatalog(t *testing.T) { underCut(t, 3, "cut-catalog") }
func TestCutHolderOffFromTheStore(t *testing.T)   { underCut(t, 3, "cut-store") }
func TestCutOneLink(t *testing.T)                 { underCut(t, 4, "cut-link") }
func TestCutOneLinkOneWay(t *testing.T)           { underCut(t, 4, "cut-one-way") }
func TestCutOffAMinority(t *testing.T)            { underCut(t, 6, "cut-minority") }
func TestCutInHalf(t *testing.T)                  { underCut(t, 4, "cut-half") }
func TestCutSomePackets(t *testing.T)             { underCut(t, 3, "lose") }
func TestCutConnectionsByResets(t *testing.T)     { underCut(t, 3, "reset") }

func TestCutHolderOffFromASluggishCatalog(t *testing.T) {
	needFirewall(t)
	t.Parallel()
	shape := slowCluster(3, "shared")
	shape.CatalogLatency = 410 * time.Millisecond
	inject(t, shape, []string{"cut-catalog"})
}

func TestCutUploaderOffFromTheStoreAndThenItsPeers(t *testing.T) {
	needFirewall(t)
	whileVerifying(t, "cut-store:uploader", "cut-node:uploader")
}

func TestCutTheHolderAndThenAnyNodeOffFromTheStore(t *testing.T) {
	needFirewall(t)
	whileVerifying(t, "cut-store", "cut-store:random")
}

func TestCutOwnerOffFromTheStoreAndThenItsPeers(t *testing.T) {
	needFirewall(t)
	whileMaintaining(t, "cut-store:owner", "cut-node:owner")
}
