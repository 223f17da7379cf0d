package docs

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/test/docs/generated"
)

//go:generate go test -run TestTheMetricsPageIsUpToDate -update

const (
	metricsPage  = "../../docs/reference/metrics.md"
	metricsIntro = "# Metrics\n\n" +
		"Every node serves these at `/metrics`, in Prometheus's format, with the usual `go_*` and `process_*` metrics. Only the consumers' lag needs a token.\n" +
		"The metrics of Kafka, of the schema registry and of JWTs appear only on nodes that use those. Those named `turntable_mirror_*` are served by [a mirror](../second-region.md#watching-it).\n" +
		"[Running a cluster](../operating.md#watching-it) says which ones to watch.\n\n" +
		"| metric | type | labels | meaning |\n| --- | --- | --- | --- |\n"
)

var (
	metricName = regexp.MustCompile(`^turntable_\w+$`)
	// metricTypes has each function and each struct by which the code declares a metric.
	metricTypes = map[string]string{
		"metric.Counter": "counter", "metric.Counters": "counter", "metric.Total": "counter", "prometheus.CounterOpts": "counter",
		"metric.Gauge": "gauge", "metric.Gauges": "gauge", "metric.Flag": "gauge", "prometheus.GaugeOpts": "gauge",
		"prometheus.HistogramOpts": "histogram",
	}
)

type declaredMetric struct {
	name, kind, help string
	labels           []string
}

// The page comes from the source, because a running node leaves out a metric with labels until its first event.
func TestTheMetricsPageIsUpToDate(t *testing.T) {
	declared, mentioned := metricsInTheSource(t)
	for name, file := range mentioned {
		if declared[name].help == "" {
			t.Errorf("%s has %s, but no declaration of it with a help text was found", file, name)
		}
	}
	want := metricsIntro
	for _, name := range slices.Sorted(maps.Keys(declared)) {
		m := declared[name]
		want += fmt.Sprintf("| `%s` | %s | %s | %s |\n", name, m.kind, strings.Join(m.labels, ", "), m.help)
	}
	generated.Check(t, metricsPage, want, *update)
}

// metricsInTheSource returns the declared metrics, and a file for each string that looks like a metric's name.
func metricsInTheSource(t *testing.T) (declared map[string]declaredMetric, mentioned map[string]string) {
	t.Helper()
	declared, mentioned = map[string]declaredMetric{}, map[string]string{}
	err := fs.WalkDir(repository, "internal", func(file string, _ fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file == "internal/bench": // It only reads metrics, those of older releases too.
			return fs.SkipDir
		case path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go"):
			return nil
		}
		source, err := parser.ParseFile(token.NewFileSet(), "../../"+file, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(source) {
			switch node := node.(type) {
			case *ast.CallExpr:
				if m := metricDeclaredBy(node); m.name != "" {
					declared[m.name] = m
				}
			case *ast.BasicLit:
				if name := constantText(node); metricName.MatchString(name) {
					mentioned[name] = file
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return declared, mentioned
}

// metricDeclaredBy returns a metric without a name if the call declares none.
func metricDeclaredBy(call *ast.CallExpr) (m declaredMetric) {
	var labels []ast.Expr
	if kind := metricTypes[types.ExprString(call.Fun)]; kind != "" { // metric.Counters(registry, name, help, labels...)
		m = declaredMetric{name: constantText(call.Args[1]), kind: kind, help: constantText(call.Args[2])}
		labels = call.Args[3:]
	}
	for _, arg := range call.Args { // NewCounterVec(prometheus.CounterOpts{...}, []string{labels...})
		literal, ok := arg.(*ast.CompositeLit)
		if !ok {
			continue
		}
		if kind := metricTypes[types.ExprString(literal.Type)]; kind != "" {
			m = declaredMetric{name: fieldText(literal, "Name"), kind: kind, help: fieldText(literal, "Help")}
		} else {
			labels = literal.Elts
		}
	}
	for _, label := range labels {
		if text := constantText(label); text != "" {
			m.labels = append(m.labels, "`"+text+"`")
		}
	}
	return m
}

func fieldText(literal *ast.CompositeLit, name string) string {
	for _, element := range literal.Elts {
		if field, ok := element.(*ast.KeyValueExpr); ok && types.ExprString(field.Key) == name {
			return constantText(field.Value)
		}
	}
	return ""
}

// constantText returns the value of a string literal or of a sum of those, and "" for anything else.
func constantText(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.BasicLit:
		text, _ := strconv.Unquote(e.Value) // a number gives ""
		return text
	case *ast.BinaryExpr:
		return constantText(e.X) + constantText(e.Y)
	}
	return ""
}
