package bench

// chunks is a list that grows without being copied. An hour's attempts are gigabytes, and
// one append to a slice of them would hold up every write for seconds.
type chunks[T any] struct {
	pieces [][]T
	length int
}

const chunkLength = 1 << 13

func (c *chunks[T]) add(item T) {
	if c.length%chunkLength == 0 {
		c.pieces = append(c.pieces, make([]T, 0, chunkLength))
	}
	last := &c.pieces[len(c.pieces)-1]
	*last = append(*last, item)
	c.length++
}

// drain returns all the items, and leaves none.
func (c *chunks[T]) drain() []T {
	all := make([]T, 0, c.length)
	for _, piece := range c.pieces {
		all = append(all, piece...)
	}
	*c = chunks[T]{}
	return all
}
