package limit

// waiters is a heap of holds, with the next to be served first. In an overload it has tens of thousands, which join
// and leave it anywhere. A sorted list took a sixth of an overloaded node's CPU.
type waiters []*Hold

func (h *Hold) before(other *Hold) bool {
	if h.turn != other.turn {
		return h.turn < other.turn
	}
	return h.asked < other.asked
}

func (w waiters) Len() int           { return len(w) }
func (w waiters) Less(i, j int) bool { return w[i].before(w[j]) }

func (w waiters) Swap(i, j int) {
	w[i], w[j] = w[j], w[i]
	w[i].place, w[j].place = i+1, j+1
}

func (w *waiters) Push(hold any) {
	h := hold.(*Hold)
	*w = append(*w, h)
	h.place = len(*w)
}

func (w *waiters) Pop() any {
	last := len(*w) - 1
	h := (*w)[last]
	(*w)[last], *w, h.place = nil, (*w)[:last], 0
	return h
}
