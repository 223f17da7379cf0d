package framed

import (
	"bytes"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// back stores a record, makes some changes to its table, and returns the body that a consumer gets. That is nil for a reject.
func back(t testing.TB, s *Schema, columns string, body []byte, changes ...table.Change) []byte {
	t.Helper()
	return backFrom(t, s, rootOf(t, columns), body, changes...)
}

func changed(t testing.TB, root table.Root, changes ...table.Change) table.Root {
	t.Helper()
	var err error
	for _, c := range changes {
		switch c.Generation = root.Generation; {
		case c.Kind == table.AddColumn:
			c.Column.Type.Primitive = table.JSON
		case c.Kind != table.SetRescue:
			c.Was = root.Schema[root.Schema.Index(c.Was.Name)]
		case c.Column.Name != "":
			c.Column = root.Schema[root.Schema.Index(c.Column.Name)]
		}
		if root, err = root.Apply(c); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func backFrom(t testing.TB, s *Schema, root table.Root, body []byte, changes ...table.Change) []byte {
	t.Helper()
	file, err := Schemas{1: s}.Read(oneRecordFor(&root), slices.Values([][]byte{inFrame(body)}))
	if err != nil || file.Rows == 0 {
		return nil
	}
	root = changed(t, root, changes...)
	b, err := rows.Decode(root.Schema.WithKafka(), file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	var nanoseconds []byte
	kafka := b.Columns[len(root.Schema):]
	if b.Schema, b.Columns = root.Schema, b.Columns[:len(root.Schema)]; !kafka[table.KafkaNanoseconds].IsNull(0) {
		nanoseconds = kafka[table.KafkaNanoseconds].Bytes(0)
	}
	record, err := NewEncoder(root.Schema).Append(nil, s, kafka[table.KafkaFrame].Bytes(0), b, 0, nanoseconds)
	if err != nil || !bytes.HasPrefix(record, inFrame(nil)) {
		t.Fatalf("%s in %s became %q: %v", b.AppendNDJSON(nil), spell(root.Schema), record, err)
	}
	return record[frameSize:]
}

// expectBack demands that a record, unless it is rejected, comes back with equal values. The fuzzers hold the readers against the libraries.
func expectBack(t testing.TB, s *Schema, columns string, body []byte) {
	t.Helper()
	read := func(body []byte) string {
		decoded := tape{recordLeft: maxRecordCost, batchLeft: maxBatchCost}
		r, body, err := s.open(body)
		if err == nil {
			err = r.decode(&decoded, body)
		}
		if err != nil {
			return err.Error()
		}
		return string(bytes.ReplaceAll(decoded.json(0), []byte(" "), nil)) // Protobuf's JSON has spaces at random.
	}
	if got := back(t, s, columns, body); got != nil && read(got) != read(body) {
		t.Errorf("in %s, %s came back as %s", columns, read(body), read(got))
	}
}

func changeOf(kind table.Kind, was, now string) table.Change {
	return table.Change{Kind: kind, Column: table.Column{Name: now}, Alteration: table.Alteration{Was: table.Column{Name: was}}}
}

func TestARecordComesBackThroughRenamesAndDrops(t *testing.T) {
	s := Compile("", `{"type":"record","name":"R","fields":[{"name":"a","type":"long"},{"name":"b","type":"string"},{"name":"c","type":["long","null"]},
		{"name":"l","type":{"type":"array","items":{"type":"record","name":"I","fields":[{"name":"at","type":`+logical("long", "timestamp-nanos")+`},{"name":"y","type":"int"}]}}}]}`, nil)
	items := longs(2, 1001, 5, -1, 6, 0)
	got := back(t, s, "a:long,b:string,c:long,l:list<struct<at:timestamptz>>,rest:json", slices.Concat(longs(7), sized("secret"), longs(0, 9), items),
		changeOf(table.RenameColumn, "a", "z"), changeOf(table.RenameColumn, "l", "m"), changeOf(table.DropColumn, "b", ""), changeOf(table.DropColumn, "c", ""))
	if want := slices.Concat(longs(7), sized(""), longs(1), items); !bytes.Equal(got, want) {
		t.Errorf("got %x, not %x", got, want)
	}
}

func TestAJSONRecordComesBackAsItsSchemaAllows(t *testing.T) {
	s := Compile("JSON", `{"type":"object","additionalProperties":false,"properties":{"n":{"type":["integer","null"]},"left":{"type":"string"},"price":{"type":"string"},
		"sum":{"type":"number"},"to":{"type":"array","items":{"properties":{"zip":{"type":"string"},"flat":{"type":"integer"}}}},"any":{},"new":{}}}`, nil)
	const record = `{"n":null,"price":"1.50","sum":2.25,"to":[{"flat":1},null,{"zip":"A"}],"any":{"k":null},"new":[1.0]}`
	got := back(t, s, "n:long,left:string,other:long,price:decimal(5,2),sum:decimal(5,2),to:list<struct<zip:string>>,any:json,rest:json", []byte(record),
		changeOf(table.RenameColumn, "sum", "total"))
	expect(t, "the record", string(got), record)
}

func TestANumberIsSpeltForTheBranchThatItsRecordCanBe(t *testing.T) {
	s := Compile("JSON", `{"oneOf":[
		{"properties":{"kind":{"const":"scan"},"id":{"type":"string"},"to":{"properties":{"zip":{"type":"string"}}}},"required":["kind"]},
		{"properties":{"kind":{"enum":["return"]},"id":{"type":"integer"}},"required":["kind"]},
		{"properties":{"id":{"type":"string"},"why":{"type":"string"}},"required":["why"],"additionalProperties":false},
		{"properties":{"id":{"anyOf":[{"type":"string"},{"type":"integer"}]}},"additionalProperties":false}]}`, nil)
	for _, record := range []string{`{"kind":"scan","id":"7","to":{"zip":"8"}}`, `{"kind":"return","id":7,"to":{"zip":8}}`, `{"id":"7","why":"x"}`, `{"id":7}`} {
		expect(t, "the record", string(back(t, s, "kind:string,id:long,why:string,to:struct<zip:int>", []byte(record))), record)
	}
}

func TestAColumnGoesOnWhenItsUnionGainsABranch(t *testing.T) {
	const fields = `"type":"record","fields":[{"name":"n","type":"int"}]}`
	s := avroField(`["null",{"name":"Card",` + fields + `,{"name":"Cash",` + fields + `,{"type":"map","values":"int"},"bytes","string"]`)
	for _, test := range []struct {
		body         []byte
		column, want string
	}{
		{longs(1, 7), "struct<n:int>", `{"n":7}`},
		{longs(2, 7), "struct<n:int>", `{"n":7}`},
		{longs(2, 7), "struct<other:int>", `{"other":null},"rest":{"a.n":7}`},
		{longs(2, 7), "struct<Cash:struct<n:int>>", `{"Cash":{"n":7}}`},
		{longs(2, 7), "json", `{"Cash":{"n":7}}`},
		{slices.Concat(longs(3, 1), sized("Card"), longs(7, 0)), "map<string,int>", `{"Card":7}`},
		{append(longs(4), sized("x")...), "string", `"x"`},
	} {
		columns := "a:" + test.column + ",rest:json"
		expect(t, test.column, stored(t, s, columns, test.body), `{"a":`+test.want)
		if got := back(t, s, columns, test.body); !bytes.Equal(got, test.body) {
			t.Errorf("in %s, %x came back as %x", test.column, test.body, got)
		}
	}
}

func TestRescuedNamesWithDotsGoBackToTheirPlaces(t *testing.T) {
	const record = `{"s":{"in":{"x":1},"a.b":2,"in.x":3,"zone":4},"s.zone":5}`
	expect(t, "the record", string(back(t, Compile("JSON", "{}", nil), "s:struct<in:struct<n:int>>,rest:json", []byte(record))), record)
}

func TestAProtobufValueThatHoldsNullIsNotUnset(t *testing.T) {
	const file = `syntax = "proto3"; import "google/protobuf/struct.proto"; message R { google.protobuf.Value a = 1; repeated R more = 2; }`
	body := encoded(t, file, "more { } more { a { null_value: NULL_VALUE } } more { a { bool_value: true } } more { }")
	if got := back(t, Compile("PROTOBUF", file, nil), "a:json,more:json", body); !bytes.Equal(got, body) {
		t.Errorf("%x came back as %x", body, got)
	}
}
