//go:build browser

// Package browser uses the status page as a person would, in Chromium. See mk/browser.mk.
package browser

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// tab is a browser's tab. Any error in its console but a failed request fails the test;
// that includes whatever the page's policy had to block.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WindowSize(1280, 900))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	b := tab{t, ctx}
	b.do(chromedp.EmulateViewport(1280, 800))
	console := chromedp.Console(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for m, err := range console {
			if err == nil && !strings.Contains(m.Text, "Failed to load resource") {
				t.Errorf("in the console: %s", m.Text)
			}
		}
	})
	t.Cleanup(func() { closeTab(); stop(); watching.Wait() })
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluate[T any](b tab, script string) T {
	b.t.Helper()
	v, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	if err != nil {
		b.t.Fatal(err)
	}
	return v
}

// see waits until an element is visible with text that matches, and returns the last group.
func (b tab) see(selector, pattern string) string {
	b.t.Helper()
	var match []string
	cluster.Eventually(b.t, 30*time.Second, func() error {
		text := evaluate[string](b, fmt.Sprintf(`(e => e?.checkVisibility() ? e.innerText ?? e.textContent : "(hidden)")(document.querySelector(%q))`, selector))
		if match = regexp.MustCompile(pattern).FindStringSubmatch(text); match == nil {
			return fmt.Errorf("%s shows %q, not %s", selector, text, pattern)
		}
		return nil
	})
	return match[len(match)-1]
}

func (b tab) photograph(name string) {
	b.t.Helper()
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if dir := os.Getenv("TEST_SCREENSHOTS"); err == nil && dir != "" {
		err = os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b tab) signIn(token string) {
	b.t.Helper()
	b.see("#sign-in", "Paste a token")
	b.do(chromedp.SendKeys("#token", token), chromedp.Click("#sign-in button"))
}

// keepLoaded sends 200 writes a second until the test ends.
func keepLoaded(t *testing.T, c *cluster.Cluster) {
	config := bench.Config{
		Shape:       load.Shape{Rate: 200, Tables: 8, Names: load.Mixed, Seed: 1, Shard: 1, Shards: 1},
		TablePrefix: "scans", Duration: 5 * time.Minute, GiveUp: time.Minute, Faults: bench.Outside(""), Progress: t.Output(),
	}
	config.Aim(c.Info())
	var running sync.WaitGroup
	running.Go(func() {
		if _, _, err := bench.Run(t.Context(), config); t.Context().Err() == nil {
			t.Errorf("the load ended: %v", err)
		}
	})
	t.Cleanup(running.Wait)
}

func TestWatchingANodeDie(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 5, Env: []string{"TURNTABLE_EPOCH_LENGTH=2s"}})
	b := openTab(t)
	b.do(chromedp.Navigate(c.Part("node-1").URL))
	b.signIn("wrong")
	b.see("#problem", "token is wrong")
	b.see("main", `^\(hidden\)$`)
	b.photograph("1-wrong-token")
	b.signIn(c.Info().Token)
	b.see("#health", "^5 of 5 members")
	b.see("#table-count", "none")
	b.photograph("2-empty")

	// No one node takes a hundred writes a second, so this shows that the figure is the cluster's.
	const clusterRate = `^[12]\d\d$`
	keepLoaded(t, c)
	b.see("#writes", clusterRate)
	b.see("#p99", `\d m?s$`)
	b.see("#tables tr", `\s[1-9]\d*\s+[\d.,]+ [KM]iB$`) // data files
	victim := b.see("#tables", `(node-[2-5])\s*ticket \d+\.\d+`)

	c.Kill(victim)
	b.see("#departures", "evicted\\s*"+victim+".* because its peer port is closed")
	b.see("#health.warn", "^4 of 5 members")
	b.see("#members .missing", victim)
	b.see("#writes-plot", victim+" evicted")
	b.see("#writes", clusterRate)
	if slices.ContainsFunc([]string{"#members a", "#tables td"}, func(s string) bool {
		return evaluate[bool](b, fmt.Sprintf(`[...document.querySelectorAll(%q)].some(e => e.textContent.includes(%q))`, s, victim))
	}) {
		t.Errorf("%s is still shown as a member or a holder", victim)
	}
	b.photograph("3-killed")
	c.Restart(victim)
	b.see("#health", "^5 of 5 members")
	c.Pause(victim)
	b.see("#members", "not answering")
	b.photograph("4-paused")
	c.Resume(victim)
	b.see("#health", "^5 of 5 members")

	c.Pause("catalog-1")
	b.see("#problem", "node-1: .*cannot reach the catalog")
	b.see("#health", "^0 of 5 members")
	b.photograph("5-no-catalog")
	c.Resume("catalog-1")
	b.see("#health", "^5 of 5 members")

	b.do(chromedp.SendKeys("#filter", "_003"))
	b.see("#tables", `^scans_003.*$`)
	b.do(chromedp.EmulateViewport(390, 800))
	if evaluate[bool](b, "document.documentElement.scrollWidth > innerWidth") {
		t.Error("the page is wider than a phone")
	}

	c.Kill("node-1")
	b.see("#problem", "node-1 is not answering.*node-2")
	b.photograph("6-own-node-killed")
	c.Restart("node-1")
	b.see("#health", "^5 of 5 members")
	if outside := evaluate[[]string](b, `performance.getEntriesByType("resource").map(r => r.name).filter(u => !u.startsWith(origin + "/"))`); len(outside) > 0 {
		t.Errorf("the page asked others for %q", outside)
	}
	b.do(chromedp.Click("#sign-out"), chromedp.Reload())
	b.see("#sign-in", "Paste a token")
}

func TestWatchingBadRowsAndHalfTheNodesGo(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 5})
	admin := c.Caller("node-2", time.Minute)
	admin.Expect(t, 201, "PUT", "/v1/tables/scans", `{"columns": [{"name": "grams", "type": "int"}]}`)
	admin.Expect(t, 200, "POST", "/v1/tables/scans/rows", `{"grams": 1}`)
	b := openTab(t)
	b.do(chromedp.Navigate(c.Part("node-1").URL))
	b.signIn(c.Info().Token)
	b.see("#tables tr", `\s0\s+[1-9]\d* B$`) // no data file yet
	b.see("#refused", `^\(hidden\)$`)

	const markup = `<img src=x onerror=alert(1)>`
	admin.Expect(t, 400, "POST", "/v1/tables/scans/rows", `{"`+markup+`": 1}`)
	for _, node := range []string{"node-3", "node-4"} {
		c.Caller(node, time.Minute).Expect(t, 200, "POST", "/v1/tables/scans/rows?bad_rows=divert", `{"grams": "`+markup+`"}`)
	}
	b.see("#refusals", `(?s)scans\s+first\s+2 rows diverted.*column "grams".*\{"grams": "<img .*1 write refused.*has no column "<img `)
	if evaluate[bool](b, `document.querySelector("#refusals img") !== null`) {
		t.Error("a client's text became markup")
	}
	b.do(chromedp.EmulateViewport(390, 800))
	if evaluate[bool](b, "document.documentElement.scrollWidth > innerWidth") {
		t.Error("the page is wider than a phone")
	}
	b.do(chromedp.EmulateViewport(1280, 800))

	c.Terminate("node-5")
	b.see("#health.good", "^4 of 4 members")
	c.Kill("node-4")
	b.see("#health.warn", "^3 of 4 members")
	c.Kill("node-3")
	b.see("#members", `(?s)node-4\s+evicted, and not back.*node-3\s+evicted, and not back`)
	b.see("#health.bad", "^2 of 4 members")
	b.photograph("7-half-gone")
	c.Kill("node-1")
	b.see("#refused", `^\(hidden\)$`)
}

func TestWatchingAConsumerGroupsLag(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 1})
	admin := c.Caller("node-1", time.Minute)
	admin.Expect(t, 201, "PUT", "/v1/tables/scans", `{"columns": [{"name": "grams", "type": "int"}]}`)
	admin.Expect(t, 200, "POST", "/v1/tables/scans/rows", strings.Repeat(`{"grams": 1}`+"\n", 7))
	client, err := kgo.NewClient(kgo.SeedBrokers(c.Part("node-1").Kafka), kgo.SASL(plain.Auth{User: "any", Pass: c.Info().Token}.AsMechanism()))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var offsets kadm.Offsets
	for partition := range int32(16) {
		offsets.AddOffset("scans", partition, 0, -1)
	}
	if err := kadm.NewClient(client).CommitAllOffsets(t.Context(), "<b>billing", offsets); err != nil {
		t.Fatal(err)
	}
	b := openTab(t)
	b.do(chromedp.Navigate(c.Part("node-1").URL))
	b.signIn(c.Info().Token)
	b.see("#groups", `^<b>billing\s+scans\s+0\s+7$`)
	b.photograph("8-consumers")
	b.do(chromedp.Click("#tables a"))
	b.see("#detail-consumers tbody", `^<b>billing\s+scans\s+0\s+7$`)
}
