package framed

import "encoding/json"

// Registries hold whatever Java's parser takes, and the library is stricter. It refuses a default that does not fit its type,
// an invalid logical type, or an order in capitals, though none of them changes where a record's values are.

// annotations is the attribute under which a type's other attributes pass through the library unchecked.
const annotations = "turntable.annotations"

// bareAvro returns a schema in which the library sees only what lays a record out.
func bareAvro(text string) string {
	var schema any
	if json.Unmarshal([]byte(text), &schema) != nil {
		return text
	}
	bare, _ := json.Marshal(bareAvroPart(schema)) // It has come from JSON.
	return string(bare)
}

// bareAvroPart takes a type or a field, or a list of either.
func bareAvroPart(part any) any {
	switch part := part.(type) {
	case []any:
		for i, inner := range part {
			part[i] = bareAvroPart(inner)
		}
	case map[string]any:
		others := map[string]any{}
		bare := map[string]any{annotations: others}
		for key, inner := range part {
			switch key {
			case "type", "fields", "items", "values", "name", "namespace", "symbols", "size":
				if inner != nil {
					bare[key] = bareAvroPart(inner)
				}
			case "logicalType", "precision", "scale", "connect.name", "connect.parameters":
				others[key] = inner
			}
		}
		return bare
	}
	return part
}
