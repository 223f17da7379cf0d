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
		"depot<>0421":                        "depot != '0421'",
		"depot != 'leeds' ":                  "depot != 'leeds'",
		"depot = leeds ":                     "depot = 'leeds'",
		"depot='O''Neil & Co'":               "depot = 'O''Neil & Co'",
		"depot=''":                           "depot = ''",
		"depot='null'":                       "depot = 'null'",
		"depot='>5'":                         "depot = '>5'",
		"depot>-1.5e+3":                      "depot > '-1.5e+3'",
		"depot<2026-01-02T03:04:05Z":         "depot < '2026-01-02T03:04:05Z'",
		"depot=Zürich":                       "depot = 'Zürich'",
		"depot IN (a, 'b, c)' ,'O''Neil',7)": "depot IN ('a', 'b, c)', 'O''Neil', '7')",
		"depot in('')":                       "depot IN ('')",
		`depot.in.["a"]`:                     "depot IN ('a')",
		"depot.in.[1]":                       "depot.in.[1]",
		"depot is null":                      "depot IS NULL",
		"depot IS  NOT Null ":                "depot IS NOT NULL",
		"depot='a in (b)'":                   "depot = 'a in (b)'",
		"depot.ne.a b":                       "depot != 'a b'",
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
		"depot NOT IN (a)", "depot IN ()", "depot IN (a,)", "depot IN (a b)", "depot IN a", "depot IN (a, NULL)", "depot IN (origin)", `depot IN ("a")`,
		"depot IN (a) or depot IN (b)", "depot IN ('a') or depot IN ('b')", "depot IN ('a' 'b')", "depot IN ('\xff')",
		"depot IS leeds", "depot IS NOT", "depot IS 'null'", "depot IS NULL or origin=a",
	} {
		if got, err := apiFilter(columns, filter); err == nil {
			t.Errorf("%s became %s", filter, got)
		}
	}
}

func TestAWordThatSQLWouldNotTakeForTextIsRefused(t *testing.T) {
	columns := withEarlierNames(&client.Table{
		Columns:      []client.Column{{Name: "file", Type: "string"}, {Name: "Home", Type: "struct<zip:string>"}},
		EarlierNames: map[string]string{"address": "Home"},
	})
	for filter, refused := range map[string]bool{
		"file!=home.zip": true, "file IN (a, HOME.zip)": true, "file!=address.zip": true, "file!=_turntable_key": true, "file<current_date": true,
		"file!='home.zip'": false, "file=file.zip": false, "file=homes.zip": false,
	} {
		if got, err := apiFilter(columns, filter); (err != nil) != refused {
			t.Errorf("%s became %s (%v)", filter, got, err)
		}
	}
}
