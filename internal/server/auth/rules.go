package auth

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	josejson "github.com/go-jose/go-jose/v4/json"

	"github.com/turntable-db/turntable/internal/table"
)

// maxRules leaves a rule's index two bytes.
const maxRules = 10_000

// rule says what the JWTs whose Claim has a value may do.
type rule struct {
	Claim  string   `json:"claim"`
	Has    any      `json:"has"`
	Right  Right    `json:"right"`
	Tables []string `json:"tables"`
	// Where confines such a JWT to the rows that have the value of one of its claims.
	Where *struct {
		Column string `json:"column"`
		Claim  string `json:"claim"`
	} `json:"where"`
	// Producer binds such a JWT to the producer that one of its claims names.
	Producer *struct {
		Claim string `json:"claim"`
	} `json:"producer"`

	has  string
	kind grant // without what differs from one JWT to the next
}

// parseRules refuses whatever it does not know, since a misspelt or empty limit would otherwise be none.
func parseRules(text []byte) (rules []rule, _ error) {
	text = bytes.TrimPrefix(text, []byte("\ufeff")) // as Windows saves it
	var fields []map[string]any
	if err := josejson.Unmarshal(text, &fields); err != nil { // It refuses a field that is given twice.
		if syntax, ok := errors.AsType[*josejson.SyntaxError](err); ok {
			err = fmt.Errorf("line %d: %w", 1+bytes.Count(text[:min(syntax.Offset, int64(len(text)))], []byte("\n")), err)
		}
		return nil, fmt.Errorf("they must be one JSON list of objects, in UTF-8: %w", err)
	} else if len(fields) == 0 || len(fields) > maxRules {
		return nil, fmt.Errorf("there must be 1 to %d rules", maxRules)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	if err := decoder.Decode(&rules); err != nil {
		return nil, err
	}
	for i := range rules {
		for name, value := range fields[i] {
			if value == nil {
				return nil, fmt.Errorf("rule %d: %s is null: give it, or leave it out", i+1, name)
			} else if name != strings.ToLower(name) { // The decoder would let "Right" overrule "right".
				return nil, fmt.Errorf("rule %d: write %s in lower case", i+1, name)
			}
		}
		if err := rules[i].complete(); err != nil {
			return nil, fmt.Errorf("rule %d: %w", i+1, err)
		}
	}
	return rules, nil
}

func (r *rule) complete() error {
	if r.has = textOf(r.Has); r.Claim == "" || r.has == "" {
		return errors.New("it needs the name of a claim, and a string, a number or a boolean in has")
	}
	if r.Producer != nil && r.Producer.Claim == "" {
		return errors.New("producer needs a claim")
	}
	t := Token{Name: "rule", Right: r.Right, Tables: r.Tables}
	if err := t.validate(); err != nil {
		return err
	}
	for i, name := range t.Tables {
		t.Tables[i] = table.CanonicalName(name)
	}
	if r.Where != nil {
		if t.Where.Column = r.Where.Column; r.Where.Claim == "" || !table.IsOneLine(r.Where.Column, table.MaxColumnNameSize) {
			return errors.New("where needs a column and a claim")
		}
	}
	r.kind = grantOf(&t)
	return nil
}

// limitsOf returns the values that r takes from a JWT's claims. One that lacks them gets nothing, and does not go on to a later rule.
func (r *rule) limitsOf(c claims) (producer, value string, _ error) {
	if r.Where != nil {
		if value = textOf(c.get(r.Where.Claim)); !table.IsOneLine(value, table.MaxWhereValue) {
			return "", "", fmt.Errorf("%w: its rule needs one value of 1 to %d bytes in the claim %s", ErrForbidden, table.MaxWhereValue, r.Where.Claim)
		}
	}
	if r.Producer != nil {
		if producer = textOf(c.get(r.Producer.Claim)); !isProducer(producer) {
			return "", "", fmt.Errorf("%w: its rule needs a producer's name in the claim %s", ErrForbidden, r.Producer.Claim)
		}
	}
	return producer, value, nil
}
