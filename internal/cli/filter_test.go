package cli

import (
	"testing"

	"github.com/turntable-db/turntable/client"
)

func TestAFilterMayNameAColumnWithAnOperatorInIt(t *testing.T) {
	columns := []client.Column{{Name: "age"}, {Name: "age>=18"}, {Name: "note"}}
	for filter, want := range map[string]string{
		"age >= 18":             "age.ge.18",
		"age>=18=true":          "age>=18.eq.true",
		"age>=18.eq.true":       "age>=18.eq.true",
		"note=a<b":              "note.eq.a<b",
		"note.eq.a=b":           "note.eq.a=b",
		"_turntable_version!=3": "_turntable_version.ne.3",
		"nonsense":              "nonsense",
	} {
		if got, err := apiFilter(columns, filter); err != nil || got != want {
			t.Errorf("%s became %s (%v), want %s", filter, got, err, want)
		}
	}
}

func TestAFilterIsReadAsSQLWouldOrRefused(t *testing.T) {
	columns := []client.Column{{Name: "depot"}, {Name: "origin"}, {Name: "depot.eq.x"}}
	for filter, want := range map[string]string{
		"depot<>0421":                "depot != '0421'",
		"depot != 'leeds' ":          "depot != 'leeds'",
		"depot = leeds ":             "depot = 'leeds'",
		"depot='O''Neil & Co'":       "depot = 'O''Neil & Co'",
		"depot=''":                   "depot = ''",
		"depot='null'":               "depot = 'null'",
		"depot='>5'":                 "depot = '>5'",
		"depot>-1.5e+3":              "depot > '-1.5e+3'",
		"depot<2026-01-02T03:04:05Z": "depot < '2026-01-02T03:04:05Z'",
		"depot=Zürich":               "depot = 'Zürich'",
		"depot.ne.a b":               "depot != 'a b'",
	} {
		where, err := apiFilters(columns, []string{filter})
		if got := inSQL(columns, where); err != nil || got != want {
			t.Errorf("%s was read as %s (%v), want %s", filter, got, err, want)
		}
	}
	for _, filter := range []string{
		"depot=>5", "depot=<5", "depot!==5", "depot<=>5", "depot< >5", "depot>>5", "depot=~a", "depot~=a", "depot!<5",
		`depot!="leeds"`, "depot!='leeds", "depot!=leeds'", "depot!=‘leeds’", "depot!=`leeds`",
		"depot!=", "depot != NULL", "depot!=origin", "depot!=Origin", "depot!=a,b", "depot!=(a)", "depot!=a;", "depot!=a&&origin=b",
		"depot!=a and origin=b", "depot!='a' or depot='b'", "depot=x.eq.y", "depot.ne.'leeds'", `depot.ne."leeds"`,
	} {
		if got, err := apiFilter(columns, filter); err == nil {
			t.Errorf("%s became %s", filter, got)
		}
	}
}
