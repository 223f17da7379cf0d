//go:build browser

package browser

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

const grams = `{"columns": [{"name": "grams", "type": "int"}]}`

func signedIn(t *testing.T, c *cluster.Cluster) tab {
	b := openTab(t)
	b.do(chromedp.Navigate(c.Part("node-1").URL))
	b.signIn(c.Info().Token)
	return b
}

// keepWriting sends one row after another to the table that busy names, until the test ends.
func keepWriting(t *testing.T, admin *cluster.Caller, busy *atomic.Value) {
	var writing sync.WaitGroup
	writing.Go(func() {
		for ticks := time.Tick(20 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			admin.Call("POST", fmt.Sprintf("/v1/tables/%s/rows", busy.Load()), `{"grams": 1}`)
		}
	})
	t.Cleanup(writing.Wait)
}

// awaitRefreshes waits until the page has drawn so many more statuses. Each gives the plot new shapes.
func (b tab) awaitRefreshes(n int) {
	b.t.Helper()
	for range n {
		evaluate[bool](b, `Boolean(window.drawn = document.querySelector("#writes-plot line"))`)
		b.until(`!drawn.isConnected`)
	}
}

func (b tab) until(condition string) {
	b.t.Helper()
	cluster.Eventually(b.t, 30*time.Second, func() error {
		if !evaluate[bool](b, condition) {
			return fmt.Errorf("not yet: %s", condition)
		}
		return nil
	})
}

func TestTheBusiestTableComesFirstAndRefreshesDisturbNothing(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 2})
	admin := c.Caller("node-2", time.Minute)
	for i := range 27 {
		admin.Expect(t, 201, "PUT", fmt.Sprint("/v1/tables/large", i), grams)
		admin.Expect(t, 200, "POST", fmt.Sprint("/v1/tables/large", i, "/rows"), strings.Repeat(`{"grams": 1}`+"\n", 20_000+i))
	}
	var busy atomic.Value
	for _, name := range []string{"other", "small"} {
		admin.Expect(t, 201, "PUT", "/v1/tables/"+name, grams)
		busy.Store(name)
	}
	keepWriting(t, admin, &busy)
	b := signedIn(t, c)
	b.see("#tables tr", `^small\s`)
	b.see("#table-count", `^25 of 29$`)
	b.see("#stages", `[1-9][\d.,]* m?s\s+in the catalog`)
	b.photograph("9-busiest")

	// The line moves down the list, and its figures change.
	const small = `#tables [data-key="small"]`
	b.do(chromedp.Focus(small + " a"))
	evaluate[bool](b, fmt.Sprintf(`getSelection().selectAllChildren(document.querySelector(%q).cells[6]), true`, small))
	selected := evaluate[string](b, `getSelection().toString()`)
	b.awaitRefreshes(2)
	busy.Store("other")
	b.see("#tables tr", `^other\s`)
	if now := evaluate[string](b, `getSelection().toString() + " " + document.activeElement.hash`); selected == "" || now != selected+" #table=small" {
		t.Errorf("the selection and the focus are %q, after %q in small", now, selected)
	}
	evaluate[bool](b, `getSelection().empty(), true`)

	// A click lasts through a refresh, while another table becomes the busiest.
	at := evaluate[[]float64](b, `(r => (r.scrollIntoView({block: "center"}), r = r.getBoundingClientRect(), [r.x + r.width / 2, r.y + r.height / 2]))(document.querySelector('#tables [data-key="other"]'))`)
	b.do(chromedp.MouseEvent("mouseMoved", at[0], at[1]), chromedp.MouseEvent("mousePressed", at[0], at[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
	pressed := evaluate[string](b, `document.querySelector("#tables tr:active").dataset.key`)
	busy.Store("large3")
	b.awaitRefreshes(4)
	b.do(chromedp.MouseEvent("mouseReleased", at[0], at[1], chromedp.ButtonLeft, chromedp.ClickCount(1)))
	b.see("#detail-name", "^"+pressed+"$")
	b.do(chromedp.KeyEvent(kb.Escape))
	b.see("#detail", `^\(hidden\)$`)
	busy.Store("small")

	for _, first := range []string{"large0", "small"} {
		b.do(chromedp.Click("#headings th:nth-child(1) button"))
		b.see("#tables tr", "^"+first+`\s`)
	}
	b.do(chromedp.Click("#headings th:nth-child(7) button"))
	b.see(`#headings [aria-sort="descending"]`, `^Rows$`)
	b.see("#tables", `(?s)large26\s.*large25\s.*large24\s`)
	b.do(chromedp.Click("#more"))
	b.see("#table-count", `^29$`)
}

func TestOpeningATable(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 1})
	admin := c.Caller("node-1", time.Minute)
	const markup, path = `<img src=x onerror=alert(1)>`, "/v1/tables/scans"
	admin.Expect(t, 201, "PUT", path, `{"columns": [{"name": "grams", "type": "int", "required": true}, {"name": "`+markup+`", "type": "string"}]}`)
	for range 12 {
		admin.Expect(t, 200, "POST", path+"/rows?bad_rows=divert", `{"grams": 1}`+"\n"+`{"grams": "`+markup+strings.Repeat("é", 500)+`"}`)
	}
	b := signedIn(t, c)
	b.do(chromedp.Click("#tables a"))
	b.see("#detail-summary", `^12 rows · 12 rejects`)
	b.see("#detail-columns", `(?s)grams\s+int\s*required.*<img src.*string`)
	b.see("#detail-versions tbody", `append\s+1 row in 1 write, 1 reject`)
	b.see("#detail-rejects", `(?s)first\s.*column "grams".*\{"grams": "<img .*The oldest 10 of 12`)
	b.see("#detail-consumers", `^None`)
	admin.Expect(t, 200, "POST", path+"/rows", strings.Repeat(`{"grams": 1}`+"\n", 3))
	b.see("#detail-versions tbody", `(?s)3 rows in 1 write.*1 row in`)
	if evaluate[bool](b, `document.querySelector("#detail img") !== null`) {
		t.Error("a client's text became markup")
	}
	b.photograph("10-table")

	b.do(chromedp.EmulateViewport(390, 800), chromedp.Reload())
	b.see("#detail-rejects", `column "grams"`)
	b.expectOnScreen("#detail-rejects td:last-child")
	b.photograph("11-table-on-a-phone")
	b.do(chromedp.Click("#detail-close"))
	b.see("#refusals", `12 rows diverted`)
	b.expectOnScreen("#refusals td:last-child")
	b.photograph("12-phone")

	b.do(chromedp.Click("#tables a"))
	b.see("#detail-rejects", `column "grams"`)
	c.Kill("node-1")
	b.see("#problem", "not answering")
	if evaluate[bool](b, `document.body.textContent.includes("ééé")`) {
		t.Error("the page keeps a record that may be due for erasure")
	}
}

func (b tab) expectOnScreen(selector string) {
	b.t.Helper()
	if !evaluate[bool](b, fmt.Sprintf(`(r => r.left >= 0 && r.right <= innerWidth && r.width > innerWidth / 2)(document.querySelector(%q).getBoundingClientRect())`, selector)) {
		b.t.Errorf("%s is off the screen, or narrow", selector)
	}
}

func TestATokenInCurlyQuotesIsNoDeadNode(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 1})
	b := openTab(t)
	b.do(chromedp.Navigate(c.Part("node-1").URL))
	b.signIn("tt_ab“cd")
	b.see("#problem", "token is wrong.*curly quote")
	b.signIn("“" + c.Info().Token + "”")
	b.see("#health", "^1 of 1 member")
}

func TestALiveFloodIsNamedAfterEightOldRefusals(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 1})
	admin := c.Caller("node-1", time.Minute)
	admin.Expect(t, 201, "PUT", "/v1/tables/scans", grams)
	for i := range 8 {
		admin.Expect(t, 404, "POST", fmt.Sprint("/v1/tables/absent", i, "/rows"), `{"grams": 1}`)
	}
	for range 50 {
		admin.Expect(t, 400, "POST", "/v1/tables/scans/rows", `{"grams": "heavy"}`)
	}
	signedIn(t, c).see("#refusals tr", `^scans\s+first\s+\d\d writes refused.*column "grams"`)
}
