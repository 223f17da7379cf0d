package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/client"
)

// Consent says how a command gets the user's word before it removes anything.
type Consent struct {
	Yes bool // it has been given in advance
	In  io.Reader
}

var errNoConsent = errors.New("nothing was changed: answer yes, or pass --yes")

func (s *Session) ask(c Consent, format string, args ...any) error {
	if c.Yes {
		return nil
	}
	fmt.Fprintf(s.Err, "On the cluster at %s:\n", s.config.URLs[0])
	fmt.Fprintf(s.Err, format+" [y/N] ", args...)
	answer, _ := bufio.NewReader(c.In).ReadString('\n') // No answer is a no.
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return errNoConsent
	}
	return nil
}

// settle is for a command that fails without having asked for its change. An earlier command's change, which it may have been
// meant to undo, must not land after that. Renaming a table to its own name changes nothing, and turns such a change away.
func (s *Session) settle(ctx context.Context, name string) error {
	_, err := s.Client.RenameTable(ctx, client.Table{Name: name}, name)
	if client.Code(err) == "table_not_found" || client.Code(err) == "table_altered" {
		return nil
	}
	return err
}

// tableToChange describes a table.
func (s *Session) tableToChange(ctx context.Context, name string) (client.Table, error) {
	if t, err := s.Client.Table(ctx, name); client.Code(err) != "table_not_found" {
		return t, err
	}
	if err := s.settle(ctx, name); err != nil {
		return client.Table{}, err
	}
	return s.Client.Table(ctx, name)
}

// Drop drops the very table that it has asked about.
func (s *Session) Drop(ctx context.Context, name string, consent Consent) error {
	t, err := s.tableToChange(ctx, name)
	if err == nil {
		err = s.ask(consent, "Drop %s, with its %s?", t.Name, count(t.Rows, "row"))
	}
	if err == nil {
		err = s.Client.DropTable(ctx, t)
	}
	if err != nil {
		return err
	}
	return s.show(map[string]any{"dropped": t}, func() error {
		_, err := fmt.Fprintf(s.Out, "Dropped %s. Until it is erased, `turntable undrop %[1]s` brings it back.\n", t.Name)
		return err
	})
}

// Undrop brings back a dropped table, or with no name lists them. generation picks among several of one name.
func (s *Session) Undrop(ctx context.Context, name, as, generation string) error {
	isNamed := func(t client.Table) bool { return t.Name == strings.TrimPrefix(name, "default.") }
	tables, err := s.Client.DroppedTables(ctx)
	if err == nil && name != "" && !slices.ContainsFunc(tables, isNamed) {
		if err = s.settle(ctx, name); err == nil {
			tables, err = s.Client.DroppedTables(ctx)
		}
	}
	if err != nil {
		return err
	}
	if name == "" {
		return s.show(map[string]any{"tables": tables}, func() error {
			return printGrid(s.Out, tables, func(t client.Table) []string {
				return []string{t.Name, t.Generation, strconv.Itoa(len(t.Columns)), thousands(t.Rows)}
			}, "DROPPED TABLE", "GENERATION", "COLUMNS", "ROWS")
		})
	}
	tables = slices.DeleteFunc(tables, func(t client.Table) bool {
		return !isNamed(t) || generation != "" && t.Generation != generation
	})
	switch len(tables) {
	case 0:
		return fmt.Errorf("%s is not among the dropped tables, which `turntable undrop` lists", name)
	case 1:
		return s.showTable(s.Client.UndropTable(ctx, tables[0], as))
	}
	return fmt.Errorf("%d dropped tables were called %s: list them with `turntable undrop`, and pick one with --generation", len(tables), name)
}

// Alter describes a table, changes it, and shows the result.
func (s *Session) Alter(ctx context.Context, name string, change func(client.Table) (client.Table, error)) error {
	t, err := s.tableToChange(ctx, name)
	if err != nil {
		return err
	}
	return s.showTable(change(t))
}

// DropColumn drops a column.
func (s *Session) DropColumn(ctx context.Context, name, column string, keepCopies bool, consent Consent) error {
	drop := s.Client.DropColumn
	if keepCopies {
		drop = s.Client.DropColumnKeepingCopies
	}
	return s.Alter(ctx, name, func(t client.Table) (client.Table, error) {
		if err := s.ask(consent, "Drop the column %s from the %s of %s, for good?", column, count(t.Rows, "row"), t.Name); err != nil {
			return t, err
		}
		if err := drop(ctx, t, column); err != nil {
			return t, err
		}
		return s.Client.Table(ctx, name)
	})
}
