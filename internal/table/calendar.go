package table

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// Calendar says how long the past epochs were. Promises are made in time and counted in epochs, and the length of
// those can be changed. So whatever turns a number of past epochs into time must count each at the length that it had.
//
// An era ends whenever the cluster's settings are changed, or may have been. The epochs after the last era have the
// present length, so the calendar of most clusters is empty.
type Calendar []Era

// Era is the epochs before Until that are in no earlier era. A Length of 0 is unknown, and those epochs count for nothing.
type Era struct {
	Until  Epoch
	Length time.Duration
}

// maxEras bounds a Calendar. Beyond it the two oldest eras become one, with the shorter length.
const maxEras = 64

// Changed returns the epoch in which the last era ended, or 0.
func (c Calendar) Changed() Epoch {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Until
}

// Then returns the calendar with one more era, unless that would have no epochs.
func (c Calendar) Then(e Era) Calendar {
	if e.Until <= c.Changed() {
		return c
	}
	if c = append(slices.Clip(c), e); len(c) > maxEras {
		c[1].Length, c = min(c[0].Length, c[1].Length), c[1:]
	}
	return c
}

// Guessed returns the calendar with the longest length that it knows in the place of each unknown one.
// That may count too much, so it is only for those who also have another measure of the time.
func (c Calendar) Guessed(present time.Duration) Calendar {
	longest, guessed := present, slices.Clone(c)
	for _, era := range c {
		longest = max(longest, era.Length)
	}
	for i := range guessed {
		guessed[i].Length = cmp.Or(guessed[i].Length, longest)
	}
	return guessed
}

// Between yields how many of the epochs from first to end-1 had each length that is known.
func (c Calendar) Between(first, end Epoch, present time.Duration) iter.Seq2[Epoch, time.Duration] {
	return func(yield func(Epoch, time.Duration) bool) {
		from := first
		for _, era := range c.Then(Era{end, present}) {
			to := max(from, min(era.Until, end))
			if to > from && era.Length > 0 && !yield(to-from, era.Length) {
				return
			}
			from = to
		}
	}
}

// Lasted returns the least time that the epochs from first to end-1 have taken.
func (c Calendar) Lasted(first, end Epoch, present time.Duration) (least time.Duration) {
	for n, length := range c.Between(first, end, present) {
		least += time.Duration(n) * length
	}
	return least
}
