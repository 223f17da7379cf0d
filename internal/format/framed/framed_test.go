package framed

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func inFrame(body []byte) []byte { return append([]byte{0, 0, 0, 0, 1}, body...) }

func spell(columns table.Schema) string {
	return strings.TrimSuffix(strings.TrimPrefix(table.StructOf(columns...).String(), "struct<"), ">")
}

func columnsFor(s *Schema, body []byte) string {
	return spell(slices.Concat(Schemas{1: s}.Columns(slices.Values([][]byte{inFrame(body)}))...))
}

// rootOf makes a column called "rest" the rescue column.
func rootOf(t testing.TB, columns string) table.Root {
	t.Helper()
	all, err := table.ParseType("struct<" + columns + ">")
	if err != nil {
		t.Fatal(err)
	}
	root := table.NewRoot("t", all.Fields())
	if i := root.Schema.Index("rest"); i >= 0 {
		root.Intake.Rescue = root.Schema[i].ID
	}
	return root
}

func oneRecordFor(root *table.Root) *rows.Records {
	out := rows.NewRecords(root.Schema, rows.Divert("t", time.Time{}), rows.WithIntake(root.Intake))
	out.KeepKafka(table.PartitionNumbered(0))
	out.TrustNotes()
	out.Begin(&rows.KafkaRecord{})
	return out
}

// stored returns a record's row as a read gives it, or else its reject's error.
func stored(t testing.TB, s *Schema, columns string, body []byte) string {
	t.Helper()
	root := rootOf(t, columns)
	file, err := Schemas{1: s}.Read(oneRecordFor(&root), slices.Values([][]byte{inFrame(body)}))
	if err != nil || file.Rows+file.Rejects != 1 {
		t.Fatalf("%d rows and %d rejects: %v", file.Rows, file.Rejects, err)
	} else if file.Rejects == 1 {
		return file.Bad[0].First.Error()
	}
	batch, err := rows.Decode(root.Schema, file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	return string(batch.AppendNDJSON(nil))
}

func expect(t *testing.T, what, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("%.200s:\n got %s\nwant %s", what, got, want)
	}
}

func TestASchemaIsBoundedBeforeALibrarySeesIt(t *testing.T) {
	for _, test := range [][2]string{
		{"AVRO", strings.Repeat(`{"doc":"}}\"}","type":"array","items":`, 300) + `"int"` + strings.Repeat("}", 300)},
		{"PROTOBUF", strings.Repeat("message M { /* } */ // }\n", 300) + strings.Repeat("}", 300)},
		{"JSON", strings.Repeat(`{"items":`, 300) + "true" + strings.Repeat("}", 300)},
		{"AVRO", `"int"` + strings.Repeat(" ", MaxSchemaBytes)},
	} {
		expect(t, test[0], stored(t, Compile(test[0], test[1], nil), "a:int", []byte{0}), "brackets 200 deep")
		expect(t, test[0], stored(t, Compile(test[0], "{}", []Reference{{"r", test[1]}}), "a:int", []byte{0}), "brackets 200 deep")
	}
	expect(t, "another format", stored(t, Compile("XML", "<a/>", nil), "a:int", nil), "only Avro")
}

func TestTypesThatDoubleAtEachLevelCostLittle(t *testing.T) {
	text := `{"type":"record","name":"R0","fields":[]}`
	for i := 1; i < 40; i++ {
		text = fmt.Sprintf(`{"type":"record","name":"R%d","fields":[{"name":"a","type":%s},{"name":"b","type":"R%d"}]}`, i, text, i-1)
	}
	s := Compile("", text, nil)
	expect(t, "columns", columnsFor(s, nil), "a:json,b:json")
	expect(t, "an empty record", stored(t, s, "a:json,b:json", nil), errLargeRecord.Error())
}

func TestABatchsWorkIsBounded(t *testing.T) {
	r, _, _ := avroField(`"int"`).open(nil)
	nearlySpent := tape{batchLeft: valueCost}
	nearlySpent.reset()
	expect(t, "a record", fmt.Sprint(r.decode(&nearlySpent, []byte{2})), errLargeBatch.Error())
}

func TestJSONSchemaGivesColumns(t *testing.T) {
	s := Compile("JSON", `{"$id":"https://example.com/scan.json","type":"object","allOf":[{"$ref":"#/definitions/base"}],"properties":{
		"zip":{"type":"string","pattern":"(?!x)"},"at":{"type":"string","format":"date-time"},"n":{"type":["integer","null"]},
		"to":{"oneOf":[{"type":"null"},{"$ref":"address.json"}]},"tags":{"type":"array","items":{"type":"number"}},
		"counts":{"type":"object","additionalProperties":{"type":"integer"}},"either":{"type":["string","number"]},"next":{"$ref":"#"}},
		"definitions":{"base":{"properties":{"id":{"type":"string","format":"uuid"}}}}}`,
		[]Reference{{"address.json", `{"type":"object","properties":{"street":{"type":"string"},"flat":{"type":"boolean"}}}`}})
	const columns = "zip:string,at:timestamptz,n:long,to:struct<street:string,flat:boolean>,tags:list<double>,counts:map<string,long>,either:json,next:json,id:uuid"
	expect(t, "columns", columnsFor(s, nil), columns)
	expect(t, "a record", stored(t, s, "n:long", []byte(`{"n":1}`)), `{"n":1}`)
}

func TestAJSONSchemaReadsNoFile(t *testing.T) {
	path := t.TempDir() + "/other.json"
	if err := os.WriteFile(path, []byte(`{"properties":{"secret":{"type":"string"}}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	s := Compile("JSON", `{"$ref":"file://`+path+`"}`, nil)
	if columns := columnsFor(s, nil); columns != "" {
		t.Errorf("the columns are %s", columns)
	}
	expect(t, "a record", stored(t, s, "n:long", []byte(`{"n":1}`)), `{"n":1}`)
}
