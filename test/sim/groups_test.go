//go:build !race

package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithOtherNumbersOfGroups(t *testing.T) {
	t.Parallel()
	sweep(t, func(seed uint64) string { return fmt.Sprintf("groups %d\n%s", []int{1, 3, 16}[seed%3], Draw(seed)) })
}
