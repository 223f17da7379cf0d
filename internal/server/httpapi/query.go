package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// parameters reads a query string, and remembers the first thing wrong with it.
type parameters struct {
	values url.Values
	raw    string
	err    error
}

// knownParameters has every route that takes any.
var knownParameters = map[string][]string{
	"GET /v1/tables":                    {"dropped", "after", "limit"},
	"POST /v1/tables/{table}/rows":      {"unknown", "bad_rows"},
	"POST /v1/writes":                   {"unknown", "bad_rows"},
	"GET /v1/tables/{table}/rows":       readParameters,
	"DELETE /v1/tables/{table}/rows":    deleteRowsParameters,
	"GET /v1/tables/{table}/rejects":    rejectsParameters,
	"DELETE /v1/tables/{table}/rejects": deleteParameters,
	"GET /v1/tokens":                    {"after", "limit"},
	"GET /v1/consumers":                 {"after", "limit"},
	"DELETE /v1/tokens/{name}":          {"made"},
	"GET /v1/tables/{table}/versions":   historyParameters,

	"DELETE /v1/tables/{table}/columns/{column}": {keepCopiesParameter},
}

// checkUnderstood refuses a request that says more than its route would hear. A filter that was silently
// dropped would be a wrong answer, and someone who meant to remove a few values must not lose them all.
func checkUnderstood(r *http.Request, rt route) error {
	if !strings.HasPrefix(rt.path, "/v1/") {
		return nil
	}
	if r.Method == http.MethodDelete && r.ContentLength != 0 {
		return table.Invalidf("a DELETE takes no body")
	}
	if r.URL.RawQuery == "" {
		return nil
	}
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return table.Invalidf("the query string must be percent-encoded: %v", err)
	}
	known := knownParameters[rt.method+" "+rt.path]
	for name := range values {
		if len(known) == 0 {
			return table.Invalidf("unknown parameter %.100q: %s %s takes no parameters", name, rt.method, rt.path)
		} else if !slices.Contains(known, name) {
			return table.Invalidf("unknown parameter %.100q: use %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

// parseParameters is for a request that has passed checkUnderstood.
func parseParameters(r *http.Request) *parameters {
	return &parameters{values: r.URL.Query(), raw: r.URL.RawQuery}
}

func (p *parameters) fail(format string, args ...any) {
	if p.err == nil {
		p.err = table.Invalidf(format, args...)
	}
}

func (p *parameters) text(name string) (value string, given bool) {
	if len(p.values[name]) > 1 {
		p.fail("%s may be given only once", name)
	}
	return p.values.Get(name), p.values.Has(name)
}

// column returns a parameter that names one, or "" if it was not given.
func (p *parameters) column(name string) string {
	value, given := p.text(name)
	if given && value == "" {
		p.fail("%s needs a column's name", name)
	}
	return value
}

// list splits a parameter at the commas that are not escaped.
func (p *parameters) list(name string) (elements []string) {
	if _, given := p.text(name); !given {
		return nil
	}
	for pair := range strings.SplitSeq(p.raw, "&") {
		key, value, _ := strings.Cut(pair, "=")
		if key, _ = url.QueryUnescape(key); key != name {
			continue
		}
		for element := range strings.SplitSeq(value, ",") {
			element, _ = url.QueryUnescape(element) // checkUnderstood has refused bad escapes
			elements = append(elements, element)
		}
	}
	return elements
}

// number returns a parameter that cannot be negative, or -1 if it was not given.
func (p *parameters) number(name string) int64 {
	value, given := p.text(name)
	if !given {
		return -1
	}
	n, err := strconv.ParseUint(value, 10, 63)
	if err != nil {
		p.fail("%s must be a whole number from 0 up, not %q", name, value)
	}
	return int64(n)
}

func (p *parameters) flag(name string) bool {
	value, given := p.text(name)
	if given && value != "true" && value != "false" {
		p.fail("%s must be true or false, not %q", name, value)
	}
	return value == "true"
}

// after returns the version above which to read.
func (p *parameters) after() uint64 { return uint64(max(p.number("after"), 0)) }
