package auth

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// claims is a JWT's payload, with numbers as they were spelt.
type claims map[string]any

// get also finds a claim inside another by a name with dots, such as realm_access.roles.
// The outer claims' own names may have dots too, as in resource_access.freight.api.roles.
func (c claims) get(name string) any {
	if value, found := c[name]; found {
		return value
	}
	for i := range len(name) {
		if name[i] != '.' {
			continue
		}
		inner, _ := c[name[:i]].(map[string]any)
		if inner == nil {
			continue
		}
		if value := claims(inner).get(name[i+1:]); value != nil {
			return value
		}
	}
	return nil
}

// hasInList reports whether a name with dots leads through a list of objects to a value.
func (c claims) hasInList(name string) bool {
	for i := range len(name) {
		if name[i] != '.' {
			continue
		}
		outer, rest := c[name[:i]], name[i+1:]
		all, isList := outer.([]any)
		if !isList {
			all = []any{outer}
		}
		for _, one := range all {
			if inner, isObject := one.(map[string]any); isObject && (isList && claims(inner).get(rest) != nil || claims(inner).hasInList(rest)) {
				return true
			}
		}
	}
	return false
}

// isWithheld reports whether the issuer says that it has left a claim out. OpenID Connect lists such claims in _claim_names,
// as Entra does with the groups of someone who is in too many. In some flows Entra sends hasgroups instead.
func (c claims) isWithheld(name string) bool {
	elsewhere, _ := c["_claim_names"].(map[string]any)
	return elsewhere[name] != nil || name == "groups" && c["hasgroups"] != nil
}

// textOf returns nothing for a null, a list or an object.
func textOf(value any) string {
	switch v := value.(type) {
	case string:
		return v
	case json.Number:
		return v.String()
	case bool:
		return strconv.FormatBool(v)
	}
	return ""
}

// match is what a JWT's claims say to one rule.
type match int

const (
	matchNo match = iota
	// matchUnclear means that the JWT's holder may be one whom the rule is for, but the claim does not say so in a way that nodes read.
	matchUnclear
	matchYes
)

// spacedClaims have several values in one string: scope by RFC 9068, and scp at Entra and Okta.
var spacedClaims = []string{"scope", "scp"}

func (r *rule) match(c claims) match {
	value := c.get(r.Claim)
	if value == nil && (c.isWithheld(r.Claim) || c.hasInList(r.Claim)) {
		return matchUnclear
	}
	values, isList := value.([]any)
	if !isList {
		values = []any{value}
	}
	best := matchNo
	for _, v := range values {
		text := textOf(v)
		isScope := slices.Contains(spacedClaims, r.Claim) && slices.Contains(strings.Split(text, " "), r.has)
		if text == r.has || isScope {
			return matchYes
		}
		// One string, such as "depot,staff" or "[depot, staff]", may be a list that the issuer has joined.
		isWord := !isList && hasWord(text, r.has)
		if isNested := v != nil && v != "" && text == ""; isWord || isNested {
			best = matchUnclear
		}
	}
	return best
}

// hasWord reports whether text has word between separators. The word may have some of its own.
func hasWord(text, word string) bool {
	words := func(s string) string {
		return " " + strings.Join(strings.FieldsFunc(s, isSeparator), " ") + " "
	}
	return strings.Contains(text, word) && strings.Contains(words(text), words(word))
}

func isSeparator(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;|[]{}"'`, r) }

// firstMatch returns the index of the rule that counts for a JWT. An earlier rule that can't be judged must not lead
// to more rights, so the JWT is refused unless the rule that matches gives no more than that one would.
func firstMatch(rules []rule, c claims) (int, error) {
	var unclear []*rule
	for i := range rules {
		switch r := &rules[i]; r.match(c) {
		case matchNo:
		case matchUnclear:
			unclear = append(unclear, r)
		case matchYes:
			for _, earlier := range unclear {
				// A rule for the whole of a string, such as "depot manager", shows that it is one value.
				isOneValue := earlier.Claim == r.Claim && textOf(c.get(r.Claim)) == r.has
				if !isOneValue && !earlier.covers(r) {
					return 0, fmt.Errorf("%w: the claim %s must be one value or a list of values, so that --oidc-rules can tell whether it has %q",
						ErrForbidden, earlier.Claim, earlier.has)
				}
			}
			return i, nil
		}
	}
	return 0, errNoRule
}

// covers reports whether r allows all that other does.
func (r *rule) covers(other *rule) bool {
	isOutside := func(name string) bool { return !slices.Contains(r.Tables, name) }
	coversTables := r.Tables == nil || other.Tables != nil && !slices.ContainsFunc(other.Tables, isOutside)
	coversRows := r.Where == nil || other.Where != nil && *r.Where == *other.Where
	coversNames := r.Producer == nil || other.Producer != nil && *r.Producer == *other.Producer
	return r.Right.includes(other.Right) && coversTables && coversRows && coversNames
}
