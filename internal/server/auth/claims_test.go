package auth

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestARuleThatCannotBeJudgedLeadsToNoMoreRights(t *testing.T) {
	rules, err := parseRules([]byte(`[
		{"claim": "scope", "has": "depot", "right": "write", "where": {"column": "depot", "claim": "depot_id"}},
		{"claim": "groups", "has": "vans", "right": "read", "tables": ["scans", "routes"]},
		{"claim": "groups", "has": "vans north", "right": "read"},
		{"claim": "access.freight.api.roles", "has": "clerk", "right": "read", "tables": ["scans"]},
		{"claim": "staff", "has": true, "right": "read"}
	]`))
	if err != nil {
		t.Fatal(err)
	}
	const refused = -1
	for text, want := range map[string]int{
		`{"staff": true, "scope": "openid depot email"}`:                                 0,
		`{"staff": true, "scope": ["openid depot"]}`:                                     0,
		`{"staff": true, "scope": "openid depots"}`:                                      4,
		`{"staff": true, "scope": ""}`:                                                   4,
		`{"staff": true, "scope": "openid,depot"}`:                                       refused,
		`{"staff": true, "groups": "vans staff"}`:                                        refused,
		`{"staff": true, "groups": "[vans, staff]"}`:                                     refused,
		`{"staff": true, "groups": "[minivans, staff]"}`:                                 4,
		`{"staff": true, "access": [{"freight.api": {"roles": ["clerk"]}}]}`:             refused,
		`{"staff": true, "groups": "vans north"}`:                                        2,
		`{"staff": true, "groups": ["old vans"]}`:                                        4,
		`{"staff": true, "groups": [{"name": "vans"}]}`:                                  refused,
		`{"staff": true, "groups": {"vans": {}}}`:                                        refused,
		`{"staff": true, "_claim_names": {"groups": "src1"}}`:                            refused,
		`{"staff": true, "hasgroups": true}`:                                             refused,
		`{"hasgroups": true, "access": {"freight.api": {"roles": ["clerk"]}}}`:           3,
		`{"access": {"freight": {"roles": ["x"]}, "freight.api": {"roles": ["clerk"]}}}`: 3,
	} {
		var c claims
		if err := json.Unmarshal([]byte(text), &c); err != nil {
			t.Fatal(err)
		}
		got, err := firstMatch(rules, c)
		if errors.Is(err, ErrForbidden) {
			got = refused
		}
		if got != want {
			t.Errorf("%s gets rule %d (%v), and not %d", text, got, err, want)
		}
	}
}
