package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

const tokenVariable = "TURNTABLE_TOKEN"

var errNoDuckDB = errors.New("this needs DuckDB, and there is no duckdb on the PATH. Install it with `pip install duckdb-cli` " +
	"or `brew install duckdb`, or see https://duckdb.org/install")

// SQL replaces this process by DuckDB, which so gets the terminal and the signals, and gives the exit status.
func (s *Session) SQL(ctx context.Context, csv bool, queries ...string) error {
	duckdb, err := exec.LookPath("duckdb")
	if err != nil {
		return errNoDuckDB
	}
	// This waits for the cluster, and words a wrong token better than DuckDB would.
	if _, err := s.Client.Tables(ctx); err != nil {
		return err
	}
	node, err := s.answeringNode(ctx)
	if err != nil {
		return err
	}
	setup := "INSTALL iceberg;"
	if s.caFile != "" {
		setup += fmt.Sprintf(" SET ca_cert_file = %s;", sqlString(s.caFile))
	}
	// The token goes by the environment, since other users can see a command line.
	setup += fmt.Sprintf(" ATTACH '' AS turntable (TYPE iceberg, ENDPOINT %s, TOKEN getenv('%s')); USE turntable.default;",
		sqlString(node+"/iceberg/rw"), tokenVariable)
	if err := os.Setenv(tokenVariable, s.config.Token); err != nil {
		return err
	}
	args := []string{"duckdb", "-cmd", setup}
	if len(queries) > 0 || !isTerminal(os.Stdin) {
		args = append(args, "-bail") // A script must not go on after a statement has failed.
	}
	if csv {
		args = append(args, "-csv")
	} else if s.JSON {
		args = append(args, "-json")
	}
	for _, query := range queries {
		args = append(args, "-c", query)
	}
	return syscall.Exec(duckdb, args, os.Environ())
}

// answeringNode picks the one node that DuckDB will talk to.
func (s *Session) answeringNode(ctx context.Context) (_ string, err error) {
	impatient := http.Client{Transport: s.config.HTTPClient.Transport, Timeout: 5 * time.Second}
	for _, node := range s.config.URLs {
		node = strings.TrimRight(node, "/")
		var r *http.Request
		var answer *http.Response
		if r, err = http.NewRequestWithContext(ctx, http.MethodGet, node+"/healthz", nil); err == nil {
			answer, err = impatient.Do(r)
		}
		if err == nil {
			return node, answer.Body.Close()
		}
	}
	return "", err
}

func sqlString(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
