package buffers

import "testing"

func TestABufferIsEmptyAndFitsWhateverWasGivenBack(t *testing.T) {
	sizes := []int{0, 1, 256, 257, 512, 513, 5000, 1 << 20, 4 << 20, 4<<20 + 1}
	for _, size := range sizes {
		Put(make([]byte, size))
		Put(append(Get(size), 1))
	}
	for _, size := range sizes {
		if b := Get(size); len(b) != 0 || cap(b) < size || cap(b) >= max(2*size, 1) {
			t.Errorf("for %d bytes came %d, with room for %d", size, len(b), cap(b))
		}
	}
}
