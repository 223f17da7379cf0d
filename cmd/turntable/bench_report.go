package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
)

func benchReportCommand() *cobra.Command {
	var (
		output   benchOutput
		faultLog string
		records  []string
	)
	cmd := &cobra.Command{
		Use:   "report REPORT.json...",
		Short: "Merge the reports of a run's shards, or add faults to a run afterwards",
		Example: "  turntable bench report 1.json 2.json --json all.json\n" +
			"  turntable bench report run.json --records record.json --fault-log faults.ndjson --plot faults.svg",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			report, err := mergeReports(paths)
			if err != nil {
				return err
			}
			if faultLog != "" {
				if err := addFaults(report, faultLog, records); err != nil {
					return err
				}
			}
			return output.write(cmd, report)
		},
	}
	output.register(cmd.Flags())
	cmd.Flags().StringVar(&faultLog, "fault-log", "", "faults that were injected from outside, one JSON object a line")
	cmd.Flags().StringSliceVar(&records, "records", nil, "each shard's --record, to measure those faults' stalls in")
	cmd.MarkFlagsRequiredTogether("fault-log", "records")
	return cmd
}

func mergeReports(paths []string) (merged *bench.Report, err error) {
	for _, path := range paths {
		report := new(bench.Report)
		if err := readJSON(path, report); err != nil {
			return nil, err
		}
		if report.Counters == nil {
			return nil, fmt.Errorf("%s is not a report of turntable bench", path)
		}
		if merged == nil {
			merged = report
		} else if err := merged.Merge(report); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

func addFaults(report *bench.Report, faultLog string, records []string) error {
	faults, err := bench.Outside(faultLog).Log()
	if err != nil {
		return err
	}
	var findings history.Findings
	report.Stalls = nil
	for _, path := range records {
		record, err := bench.LoadRecord(path)
		if err != nil {
			return err
		}
		report.MergeStalls(record.Stalls(faults, &findings))
	}
	report.Violations = append(report.Violations, findings.List()...)
	return nil
}

// benchOutput is where a report goes, besides the terminal.
type benchOutput struct{ json, plot string }

func (o *benchOutput) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.json, "json", "", "write the report to this file as JSON; - prints it in place of the table")
	flags.StringVar(&o.plot, "plot", "", "draw p50 and p99 through time, with the faults, in this SVG file")
}

// write returns an error if the report has a broken promise.
func (o *benchOutput) write(cmd *cobra.Command, report *bench.Report) error {
	err := writeFile(o.plot, report.WriteSVG)
	if o.json == "-" {
		err = errors.Join(err, report.WriteJSON(cmd.OutOrStdout()))
	} else {
		err = errors.Join(err, writeFile(o.json, report.WriteJSON), report.WriteText(cmd.OutOrStdout()))
	}
	if len(report.Violations) > 0 {
		err = errors.Join(err, fmt.Errorf("the check failed: %s", report.Violations[0].Broken))
	}
	return err
}

// writeFile does nothing if path is empty.
func writeFile(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func readJSON(path string, value any) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(b, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
