package bench

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// Target is what Faults may ask about the cluster under load.
type Target interface {
	// Holder returns the node that made the hottest table's newest version. It asks none of
	// the nodes in failed, and waits until the answer is not one of them.
	Holder(ctx context.Context, failed []string) (string, error)
	// Owner is like Holder, for the node that does the hottest table's maintenance.
	Owner(ctx context.Context, failed []string) (string, error)
	// Uploader is like Holder, for the node that sends the most packs, once nodes are uploading for each other.
	Uploader(ctx context.Context, failed []string) (string, error)
	// Ready reports whether a node takes writes.
	Ready(ctx context.Context, node string) bool
	// Logf adds a line to the run's progress.
	Logf(format string, args ...any)
}

type target struct{ *run }

func (r *run) injectFaults(ctx context.Context) error {
	if r.Faults == nil {
		return nil
	}
	err := r.Faults.Inject(ctx, target{r})
	if v, ok := errors.AsType[history.Violation](err); ok {
		r.findings.Add(v)
		return nil
	}
	return err
}

func (t target) Holder(ctx context.Context, failed []string) (string, error) {
	return t.cluster.holder(ctx, t.Nodes, t.record.Tables[0], failed)
}

// HottestHolder returns the node that made the newest version of the hottest table of c's load.
func (c *Config) HottestHolder(ctx context.Context) (string, error) {
	cluster, err := newCluster(c.Nodes, c.Token, c.CAFile)
	if err != nil {
		return "", err
	}
	defer cluster.http.CloseIdleConnections()
	return cluster.holder(ctx, c.Nodes, c.tableName(0), nil)
}

func (c *cluster) holder(ctx context.Context, nodes []Node, table string, failed []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, history.StallLimit)
	defer cancel()
	for node := 0; ctx.Err() == nil; node = (node + 1) % len(nodes) {
		if slices.Contains(failed, nodes[node].Name) {
			continue
		}
		if version, err := c.version(ctx, node, table); err == nil && version > 0 {
			chain, err := c.chain(ctx, node, table, version-1, "")
			if err == nil && len(chain) > 0 && !slices.Contains(failed, chain[len(chain)-1].Node) {
				return chain[len(chain)-1].Node, nil
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return "", ctx.Err()
	}
	return "", history.Violationf(history.Stalled, "no node but %v made a version of %s within %v", failed, table, history.StallLimit)
}

func (t target) Uploader(ctx context.Context, failed []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, history.StallLimit)
	defer cancel()
	for before := t.cluster.scrape(ctx); ctx.Err() == nil; {
		time.Sleep(500 * time.Millisecond)
		after := t.cluster.scrape(ctx)
		var busiest string
		var most, delegated, writes float64
		for i, node := range t.Nodes {
			if before[i] == nil || after[i] == nil || slices.Contains(failed, node.Name) {
				continue
			}
			rise := func(series string) float64 { return after[i][series] - before[i][series] }
			delegated, writes = delegated+rise(delegatedUploads), writes+rise(landedWrites)
			if rise(packsSent) > most {
				busiest, most = node.Name, rise(packsSent)
			}
		}
		if before = after; most > 0 && delegated > writes/3 {
			return busiest, nil
		}
	}
	return "", errors.New("there is no uploader to strike: most writes are uploaded by the nodes that take them")
}

func (t target) Owner(ctx context.Context, failed []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, history.StallLimit)
	defer cancel()
	for node := 0; ctx.Err() == nil; node = (node + 1) % len(t.Nodes) {
		var status struct {
			Tables []struct{ Name, Owner string }
		}
		if !slices.Contains(failed, t.Nodes[node].Name) && t.cluster.getJSON(ctx, node, "/v1/status", &status) == nil {
			for _, table := range status.Tables {
				if table.Name == t.record.Tables[0] && table.Owner != "" && !slices.Contains(failed, table.Owner) {
					return table.Owner, nil
				}
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	return "", fmt.Errorf("finding an owner of %s other than %v: %w", t.record.Tables[0], failed, ctx.Err())
}

func (t target) Ready(ctx context.Context, node string) bool {
	return t.cluster.ready(ctx, slices.Index(t.record.Nodes, node))
}

func (c *cluster) ready(ctx context.Context, node int) bool {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	return c.get(ctx, node, "/readyz", discard) == nil
}

func (t target) Logf(format string, args ...any) {
	t.progressf("%4.0f s  %s", t.now().Seconds(), fmt.Sprintf(format, args...))
}

// Outside stands for faults that someone else injects. It is the path of a file with one
// history.Fault a line, or empty if their times are not known.
type Outside string

// Longest implements Faults.
func (Outside) Longest() time.Duration { return 0 }

// Inject implements Faults.
func (Outside) Inject(context.Context, Target) error { return nil }

// Log implements Faults.
func (path Outside) Log() (faults []history.Fault, err error) {
	if path == "" {
		return nil, nil
	}
	file, err := os.Open(string(path))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for n := 1; lines.Scan(); n++ {
		if strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		var f history.Fault
		if err := json.Unmarshal(lines.Bytes(), &f); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, n, err)
		}
		if f.Start.IsZero() || f.End.Before(f.Start) {
			return nil, fmt.Errorf("%s, line %d: a fault needs a start, and an end after it", path, n)
		}
		faults = append(faults, f)
	}
	return faults, lines.Err()
}
