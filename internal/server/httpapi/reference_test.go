package httpapi

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/turntable-db/turntable/test/docs/generated"
)

var update = flag.Bool("update", false, "write docs/reference/api.md")

func TestTheReferenceIsUpToDate(t *testing.T) {
	description, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err != nil {
		t.Fatal(err)
	}
	var page reference
	page.paragraph("# The HTTP API")
	page.paragraph(description.Info.Description)
	page.paragraph("For examples, see [writing](../writing.md), [reading](../reading.md) and [tables](../tables.md). [Limits](limits.md) has a node's bounds.")

	page.paragraph("## Requests")
	h := handler{Config: Config{Metrics: http.NotFoundHandler(), Status: http.NotFoundHandler()}}
	for _, rt := range append(h.routes(), h.mounts()...) {
		page.request(rt, description.Paths.Value(rt.path).GetOperation(rt.method))
	}

	page.paragraph("## Errors")
	schemas := description.Components.Schemas
	page.errors(t, schemas["Problem"].Value)

	page.paragraph("## Objects")
	for _, name := range slices.Sorted(maps.Keys(schemas)) {
		page.paragraph("### " + name)
		page.paragraph(schemas[name].Value.Description)
		page.table([]string{"field", "type", ""}, fieldRows("", schemas[name]))
	}
	generated.Check(t, "../../../docs/reference/api.md", strings.Join(page, "\n\n")+"\n", *update)
}

// reference is a page of Markdown, as a list of its blocks.
type reference []string

func (r *reference) paragraph(text string) {
	if text = strings.TrimSpace(text); text != "" {
		*r = append(*r, text)
	}
}

func (r *reference) table(heading []string, rows [][]string) {
	if len(rows) == 0 {
		return
	}
	var lines []string
	for _, row := range append([][]string{heading, slices.Repeat([]string{"---"}, len(heading))}, rows...) {
		lines = append(lines, "| "+strings.ReplaceAll(strings.Join(row, " | "), "<", `\<`)+" |")
	}
	r.paragraph(strings.Join(lines, "\n"))
}

func (r *reference) request(rt route, operation *openapi3.Operation) {
	// A summary may end with the right in brackets, where it can say more than the route does.
	summary, right, _ := strings.Cut(strings.TrimSuffix(operation.Summary, ")"), " (")
	if rt.right == open {
		right = "none"
	}
	r.paragraph("### `" + rt.method + " " + rt.path + "`")
	r.paragraph(summary + ". " + operation.Description)
	r.paragraph("**Right:** " + cmp.Or(right, fmt.Sprint(rt.right)) + ".")

	var rows [][]string
	for _, parameter := range operation.Parameters {
		p := parameter.Value
		rows = append(rows, []string{"`" + p.Name + "`", p.In, typeName(p.Schema, p.Required), p.Description})
	}
	r.table([]string{"parameter", "in", "type", ""}, rows)
	if body := operation.RequestBody; body != nil {
		r.content("Body", body.Value.Description, body.Value.Content)
	}

	var failures []string
	responses := operation.Responses.Map()
	for _, status := range slices.Sorted(maps.Keys(responses)) {
		if response := responses[status].Value; strings.HasPrefix(status, "2") {
			r.content(status, *response.Description, response.Content)
		} else {
			failures = append(failures, status)
		}
	}
	if failures != nil {
		r.paragraph("**[Errors](#errors):** " + strings.Join(failures, ", ") + ".")
	}
}

func (r *reference) content(label, description string, content openapi3.Content) {
	var forms []string
	var fields [][]string
	for _, mediaType := range slices.Sorted(maps.Keys(content)) {
		form := "`" + mediaType + "`"
		if schema := content[mediaType].Schema; schema != nil {
			form = typeName(schema, false) + " as " + form
			fields = append(fields, fieldRows("", schema)...)
		}
		forms = append(forms, form)
	}
	if forms != nil {
		description += " Content: " + strings.Join(forms, ", or ") + "."
	}
	r.paragraph("**" + label + ":** " + strings.TrimSpace(description))
	r.table([]string{"field", "type", ""}, fields)
}

func (r *reference) errors(t *testing.T, problem *openapi3.Schema) {
	meanings, _ := problem.Properties["code"].Value.Extensions["x-enumDescriptions"].(map[string]any)
	var rows [][]string
	for _, kind := range problemKinds {
		meaning, explained := meanings[kind.code].(string)
		if !explained {
			t.Errorf("openapi.yaml does not say what %s means", kind.code)
		}
		rows = append(rows, []string{fmt.Sprint(kind.status), "`" + kind.code + "`", meaning})
	}
	slices.SortFunc(rows, slices.Compare)
	r.paragraph(problem.Description)
	r.table([]string{"status", "code", ""}, slices.CompactFunc(rows, slices.Equal))
}

// fieldRows lists an object's fields, and those of the objects inside it. It leaves out objects that have a section of their own.
func fieldRows(prefix string, schema *openapi3.SchemaRef) (rows [][]string) {
	if schema.Ref != "" {
		return nil
	}
	object := schema.Value
	if object.Items != nil {
		return fieldRows(strings.TrimSuffix(prefix, ".")+"[].", object.Items)
	}
	for _, name := range slices.Sorted(maps.Keys(object.Properties)) {
		field := object.Properties[name]
		rows = append(rows, []string{"`" + prefix + name + "`", typeName(field, slices.Contains(object.Required, name)), field.Value.Description})
		rows = append(rows, fieldRows(prefix+name+".", field)...)
	}
	return rows
}

func typeName(schema *openapi3.SchemaRef, required bool) string {
	s := schema.Value
	var choices []string
	for _, value := range s.Enum {
		choices = append(choices, fmt.Sprintf("`%q`", value))
	}
	for _, choice := range s.OneOf {
		choices = append(choices, typeName(choice, false))
	}
	name := cmp.Or(strings.Join(choices, " or "), strings.Join(s.Type.Slice(), " or "), "any")
	switch {
	case schema.Ref != "":
		name = fmt.Sprintf("[%s](#%s)", path.Base(schema.Ref), strings.ToLower(path.Base(schema.Ref)))
	case s.Items != nil && s.MaxItems != nil:
		name = fmt.Sprintf("array of %s (up to %d)", typeName(s.Items, false), *s.MaxItems)
	case s.Items != nil:
		name = "array of " + typeName(s.Items, false)
	case s.Max != nil:
		name += fmt.Sprintf(" up to %v", *s.Max)
	case s.Format == "date-time":
		name = "RFC 3339 time"
	}
	if s.Default != nil {
		name += fmt.Sprintf(", by default %v", s.Default)
	}
	if required {
		name += ", required"
	}
	return name
}
