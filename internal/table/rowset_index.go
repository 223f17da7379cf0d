package table

// RowSetIndex tells which of many sets has an id, in a time that goes by the logarithm of their number.
// It is a tree of unions, so each of its few levels takes about as much memory as the sets do.
type RowSetIndex struct {
	// All is the union of the sets.
	All      RowSet
	first    int // the position of the first set
	branches []RowSetIndex
}

const indexBranches = 16

// IndexRowSets shares the sets with its caller.
func IndexRowSets(sets []RowSet) RowSetIndex { return indexRowSets(sets, 0) }

func indexRowSets(sets []RowSet, first int) RowSetIndex {
	x := RowSetIndex{first: first}
	if len(sets) == 1 {
		x.All = sets[0]
		return x
	}
	var all RowSetBuilder
	for at, each := 0, (len(sets)+indexBranches-1)/indexBranches; at < len(sets); at += each {
		branch := indexRowSets(sets[at:min(at+each, len(sets))], first+at)
		x.branches = append(x.branches, branch)
		all.AddSet(branch.All)
	}
	x.All = all.Finish()
	return x
}

// Find returns the position of the first set that has an id, or -1.
func (x *RowSetIndex) Find(id RowID) int {
	if !x.All.Has(id) {
		return -1
	}
	for i := range x.branches {
		if at := x.branches[i].Find(id); at >= 0 {
			return at
		}
	}
	return x.first
}
