package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/recovery/backup"
)

// catalogRoundTrip is what the benchmark's --cloud adds.
const catalogRoundTrip = 5 * time.Millisecond

// promote returns what it has measured, even if it fails later.
func (r *run) promote(tables int) (said string, _ error) {
	if _, err := r.start("catalog", "", "catalog", "--listen", address(catalogPort), "--dir", filepath.Join(r.dir, "catalog")); err != nil {
		return "", err
	}
	if err := delay(address(farCatalogPort), address(catalogPort), catalogRoundTrip); err != nil {
		return "", err
	}
	time.Sleep(2 * time.Second)
	store, began := "http://"+address(storePort), time.Now()
	restore := r.command("", "restore", "--promote", "--json", "--store", store, "--catalog", "https://"+address(farCatalogPort))
	restore.Stderr = os.Stderr
	printed, err := restore.Output()
	if err != nil {
		return "", fmt.Errorf("the promotion: %w", err)
	}
	var report backup.Report
	if err := json.Unmarshal(printed, &report); err != nil {
		return "", err
	}
	said = fmt.Sprintf("promotion of %d tables: %.0f s, %.0f s of CPU\n", len(report.Tables), time.Since(began).Seconds(), restore.ProcessState.UserTime().Seconds())

	config := client.Config{Token: r.cluster.Token, RetryFor: client.MaxRetryFor}
	for n := range 3 {
		config.URLs = append(config.URLs, "http://"+address(nodePort+n))
		_, err := r.start(fmt.Sprint("node-", n), "", "node", "--listen", address(nodePort+n), "--store", store,
			"--catalog", "https://"+address(catalogPort), "--catalog-latency", catalogRoundTrip.String(), "--memory", "8GiB")
		if err != nil {
			return said, err
		}
	}
	c, err := client.New(config)
	if err != nil {
		return said, err
	}
	if err := writeTo(c, report.Tables[0].Table); err != nil {
		return said, err
	}
	said += fmt.Sprintf("first write to the hot table: %.0f s after its start\n", time.Since(began).Seconds())
	const sample = 200
	var writes errgroup.Group
	for _, i := range rand.Perm(len(report.Tables))[:min(sample, tables)] {
		if report.Tables[i].Rows > 0 {
			writes.Go(func() error { return writeTo(c, report.Tables[i].Table) })
		}
	}
	if err := writes.Wait(); err != nil {
		return said, err
	}
	return said + fmt.Sprintf("and to %d other tables: %.0f s\n", min(sample, tables), time.Since(began).Seconds()), nil
}

// writeTo reads one of a table's rows, and writes it again.
func writeTo(c *client.Client, table string) error {
	ctx := context.Background()
	rows, err := c.Read(ctx, table, client.Query{Limit: 1}, client.NDJSON)
	if err != nil {
		return err
	}
	defer rows.Close()
	row, err := io.ReadAll(rows)
	if err == nil {
		_, err = c.Write(ctx, table, client.Write{Body: row})
	}
	return err
}
