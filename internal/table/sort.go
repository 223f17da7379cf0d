package table

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// SortOrder is a table's sort_by: the order of the rows in the copies that engines read of its larger files.
// It is empty if the table has none. See DataFile.Sorted.
type SortOrder []SortTerm

// SortTerm is one part of a SortOrder. Its values ascend, and nulls come first.
type SortTerm struct {
	Field FieldID
	// Transform is "hour", "day" or "month", as Iceberg defines them, or empty for the value itself.
	Transform string
}

const (
	// SortProperty keeps the order among a table's properties, where engines neither see nor set it.
	SortProperty = "turntable.sort-by"
	// SortedExtension ends the key of a sorted copy.
	SortedExtension = "sorted.parquet"
	maxSortTerms    = 8
)

// IsSortedKey reports whether a key is that of a sorted copy.
func IsSortedKey(key string) bool { return strings.HasSuffix(key, "."+SortedExtension) }

// String returns the stored form, such as "day(3),2". It names columns by id, and so outlasts their renaming.
func (o SortOrder) String() string {
	return strings.Join(o.spell(func(id FieldID) string { return strconv.Itoa(int(id)) }), ",")
}

// Names returns the terms as users write them, such as "day(scanned_at)". s must have their columns.
func (o SortOrder) Names(s Schema) []string {
	return o.spell(func(id FieldID) string { return s[s.Field(id)].Name })
}

func (o SortOrder) spell(name func(FieldID) string) (terms []string) {
	for _, t := range o {
		if t.Transform == "" {
			terms = append(terms, name(t.Field))
		} else {
			terms = append(terms, fmt.Sprintf("%s(%s)", t.Transform, name(t.Field)))
		}
	}
	return terms
}

// splitSortTerm cuts "day(at)" into "day" and "at".
func splitSortTerm(text string) (transform, column string) {
	if transform, rest, ok := strings.Cut(text, "("); ok && transform != "" && strings.HasSuffix(rest, ")") {
		return transform, rest[:len(rest)-1]
	}
	return "", text
}

// check reports why t can't apply to its column.
func (t SortTerm) check(c Column) error {
	isTime := c.Type.Primitive == Timestamp || c.Type.Primitive == Timestamptz
	switch {
	case c.Type.IsNested():
		return Invalidf("rows can't be sorted by column %q, which is a struct, a list or a map", c.Name)
	case t.Transform == "":
	case !slices.Contains([]string{"hour", "day", "month"}, t.Transform):
		return Invalidf("sort_by knows hour, day and month, but not %.40q", t.Transform)
	case t.Transform == "hour" && !isTime:
		return Invalidf("hour needs a timestamp, but column %q is of type %s", c.Name, c.Type)
	case !isTime && c.Type.Primitive != Date:
		return Invalidf("%s needs a timestamp or a date, but column %q is of type %s", t.Transform, c.Name, c.Type)
	}
	return nil
}

// ParseSortOrder is the inverse of SortOrder.Names.
func (r *Root) ParseSortOrder(terms []string) (order SortOrder, _ error) {
	if len(terms) > maxSortTerms {
		return nil, Invalidf("sort_by may have %d terms, not %d", maxSortTerms, len(terms))
	}
	if r.Keyed && len(terms) > 0 {
		// Every load by an engine would have to search the sorted copies for the rows that have just been superseded.
		return nil, Invalidf("a table with a key can't have sort_by")
	}
	for _, text := range terms {
		transform, name := "", text
		if r.Schema.Index(text) < 0 { // A column's own name may have brackets.
			transform, name = splitSortTerm(text)
		}
		i := r.Schema.Index(name)
		if i < 0 {
			return nil, Invalidf("the table has no column %.200q to sort by", name)
		}
		term := SortTerm{r.Schema[i].ID, transform}
		if err := term.check(r.Schema[i]); err != nil {
			return nil, err
		}
		if slices.Contains(order, term) {
			return nil, Invalidf("sort_by has %q twice", text)
		}
		order = append(order, term)
	}
	return order, nil
}

// SortOrder returns the table's. A column that has been dropped is no longer part of it.
func (r *Root) SortOrder() (order SortOrder) {
	stored := r.Annotations.Properties[SortProperty]
	if stored == "" || r.Keyed {
		return nil
	}
	// Under an earlier release an engine may have set the property to anything.
	for text := range strings.SplitSeq(stored, ",") {
		transform, digits := splitSortTerm(text)
		id, _ := strconv.ParseInt(digits, 10, 32)
		term := SortTerm{FieldID(id), transform}
		if i := r.Schema.Field(term.Field); i >= 0 && term.check(r.Schema[i]) == nil && len(order) < maxSortTerms {
			order = append(order, term)
		}
	}
	return order
}

// SortedBy is the String of the table's SortOrder. Unlike that, it also works on a root without its columns.
func (r *Root) SortedBy() string {
	if r.Schema == nil {
		return r.ShedOrder
	}
	return r.SortOrder().String()
}

// ShedColumns lets go of the parts of a root that can be large.
func (r *Root) ShedColumns() {
	r.ShedOrder = r.SortedBy()
	r.Schema, r.Annotations = nil, Annotations{}
}

// WithSortOrder returns a copy with another order.
func (a Annotations) WithSortOrder(order SortOrder) Annotations {
	properties := map[string]string{}
	maps.Copy(properties, a.Properties)
	if properties[SortProperty] = order.String(); len(order) == 0 {
		delete(properties, SortProperty)
	}
	a.Properties = properties
	return a
}
