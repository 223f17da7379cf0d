package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/turntable-db/turntable/client"
)

// A filter decides which rows a delete removes, so it is read as SQL would read it, or refused.
// All the signs in a row are taken for the operator, so that none can slip into the value.
const (
	comparison = `(?:\.(eq|ne|lt|le|gt|ge|in|is|is_not)\.|(\s*[=!<>~^]+|\s+(?i:is\s+not|is|not\s+in|in)\b))(.*)$`
	inQuotes   = `'((?:[^']|'')*)'`
)

var (
	afterName = regexp.MustCompile(`(?s)^` + comparison)
	anyName   = regexp.MustCompile(`(?s)^(.+?)` + comparison)
	quoted    = regexp.MustCompile(`^` + inQuotes + `$`)
	bare      = regexp.MustCompile(`^[\pL\pN_+./-][\pL\pM\pN_+./:@=<>-]*$`)
	sqlValue  = regexp.MustCompile(`(?i)^(current_(date|time|timestamp|user)|localtime(stamp)?|session_user)$`)
	listItem  = regexp.MustCompile(`^\s*(` + inQuotes + `|[^',]*?)\s*(,|$)`)

	operators = map[string]string{
		"=": "eq", "==": "eq", "!=": "ne", "<>": "ne", "<": "lt", "<=": "le", ">": "gt", ">=": "ge", "IN": "in", "IS": "is", "IS NOT": "is_not",
	}
	signs = map[string]string{"eq": "=", "ne": "!=", "lt": "<", "le": "<=", "gt": ">", "ge": ">=", "in": "IN", "is": "IS", "is_not": "IS NOT"}
)

// apiFilters applies apiFilter to each.
func apiFilters(columns []client.Column, filters []string) (where []string, err error) {
	where = make([]string, len(filters))
	for i, filter := range filters {
		if where[i], err = apiFilter(columns, filter); err != nil {
			return nil, fmt.Errorf("--where %s: %w", filter, err)
		}
	}
	return where, nil
}

// apiFilter turns grams>=5 into grams.ge.5. It leaves a filter without such an operator as it is,
// for the node to judge.
func apiFilter(columns []client.Column, filter string) (string, error) {
	c := splitFilter(columns, filter)
	if c.operator != "" && c.operator != "in" && strings.IndexAny(c.value, `'"`) == 0 {
		return "", fmt.Errorf("in this form the quotes would be part of the value. Write %s%s'text'", c.column, signs[c.operator])
	}
	if c.sign == "" {
		return filter, nil
	}
	sign := strings.ToUpper(strings.Join(strings.Fields(c.sign), " "))
	operator, value := operators[sign], strings.TrimSpace(c.value)
	var err error
	switch operator {
	case "":
		err = fmt.Errorf("%s is not one of the operators = != <> < <= > >= IN, IS NULL and IS NOT NULL", sign)
	case "is", "is_not":
		value = strings.ToLower(value)
		if value != "null" {
			err = fmt.Errorf("%s must be followed by NULL alone. Give each condition its own --where", sign)
		}
	case "in":
		value, err = list(columns, value)
	default:
		value, err = literal(columns, value)
	}
	if err != nil {
		return "", err
	}
	spelt := c.column + "." + operator + "." + value
	if other := splitFilter(columns, spelt); other.operator != "" && other.column != c.column {
		return "", fmt.Errorf("a node would take it for a filter on the column %q", other.column)
	}
	return spelt, nil
}

// literal returns the value that text stands for. Without quotes it must be one plain word that
// means nothing else in SQL. An empty one is most likely a shell's variable that was not set.
func literal(columns []client.Column, text string) (string, error) {
	switch {
	case quoted.MatchString(text):
		return Unquote(text), nil
	case !bare.MatchString(text):
		return "", fmt.Errorf("the value must be one word, or be in single quotes, as in %s. Give each condition its own --where", `"name='O''Neil & Co'"`)
	case strings.EqualFold(text, "null"):
		return "", fmt.Errorf("no comparison holds for null: use IS NULL. For the text, write %s", quote(text))
	case sqlValue.MatchString(text):
		return "", fmt.Errorf("SQL's %s is not supported: give the value itself. For the text, write %s", strings.ToUpper(text), quote(text))
	case namesColumn(columns, text):
		return "", fmt.Errorf("two columns can't be compared. For the text, write %s", quote(text))
	}
	return text, nil
}

// Unquote returns the value of text that is quoted as in SQL, and any other text as it is.
func Unquote(text string) string {
	if m := quoted.FindStringSubmatch(text); m != nil {
		return strings.ReplaceAll(m[1], "''", "'")
	}
	return text
}

// namesColumn reports whether SQL would take a word for a column, a hidden one too, or for a field of one.
func namesColumn(columns []client.Column, word string) bool {
	word = strings.ToLower(word)
	return strings.HasPrefix(word, "_turntable_") || slices.ContainsFunc(columns, func(c client.Column) bool {
		rest, named := strings.CutPrefix(word, strings.ToLower(c.Name))
		isField := strings.HasPrefix(rest, ".") && (c.Type == "json" || strings.Contains(c.Type, "<"))
		return named && (rest == "" || isField)
	})
}

// withEarlierNames adds the names that a table's columns may have in its earlier versions.
func withEarlierNames(t *client.Table) []client.Column {
	columns := slices.Clone(t.Columns)
	for earlier, present := range t.EarlierNames {
		if i := slices.IndexFunc(t.Columns, func(c client.Column) bool { return c.Name == present }); i >= 0 {
			columns = append(columns, client.Column{Name: earlier, Type: t.Columns[i].Type})
		}
	}
	return columns
}

// list turns ('a', b) into ["a","b"]. A node takes a string for a value of any type.
func list(columns []client.Column, text string) (string, error) {
	errForm := errors.New("IN needs values between parentheses, as in IN (leeds, 'O''Neil & Co')")
	rest, opened := strings.CutPrefix(text, "(")
	rest, closed := strings.CutSuffix(rest, ")")
	// JSON would change bytes that are not UTF-8 into another value.
	if !opened || !closed || !utf8.ValidString(rest) {
		return "", errForm
	}
	var values []string
	for more := true; more; {
		m := listItem.FindStringSubmatch(rest)
		if m == nil {
			return "", errForm
		}
		value, err := literal(columns, m[1])
		if err != nil {
			return "", err
		}
		values, rest, more = append(values, value), rest[len(m[0]):], m[3] == ","
	}
	spelt, err := json.Marshal(values)
	return string(spelt), err
}

func quote(value string) string { return "'" + strings.ReplaceAll(value, "'", "''") + "'" }

// filterParts has an operator if the filter is in the API's form, and a sign if it is in SQL's.
type filterParts struct{ column, operator, sign, value string }

// splitFilter allows for a name with an operator in it: as in the API, the column is the longest
// of the table's that an operator follows.
func splitFilter(columns []client.Column, filter string) (parts filterParts) {
	for _, c := range columns {
		rest, named := strings.CutPrefix(filter, c.Name)
		if m := afterName.FindStringSubmatch(rest); named && m != nil && len(c.Name) > len(parts.column) {
			parts = filterParts{c.Name, m[1], m[2], m[3]}
		}
	}
	if m := anyName.FindStringSubmatch(filter); parts.column == "" && m != nil {
		// The node accepts this name, as it does _turntable_version, or gives it in its error.
		parts = filterParts{m[1], m[2], m[3], m[4]}
	}
	return parts
}

// inSQL shows a person the filters that are about to be sent to a node.
func inSQL(columns []client.Column, where []string) string {
	shown := slices.Clone(where)
	for i, filter := range where {
		c := splitFilter(columns, filter)
		value := quote(c.value)
		switch c.operator {
		case "":
			continue
		case "is", "is_not":
			value = strings.ToUpper(c.value)
		case "in":
			var values []string
			if json.Unmarshal([]byte(c.value), &values) != nil {
				continue // The user wrote it in the API's form, and will know it again.
			}
			for i := range values {
				values[i] = quote(values[i])
			}
			value = "(" + strings.Join(values, ", ") + ")"
		}
		shown[i] = c.column + " " + signs[c.operator] + " " + value
	}
	return strings.Join(shown, " and ")
}
