package lru

import (
	"testing"
	"testing/synctest"
	"time"
)

func held(c *Cache[rune, bool]) (keys string) {
	for _, key := range c.entries.Keys() {
		keys += string(key)
	}
	return keys
}

func TestWhatIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[rune, bool](Config{Bytes: 10, MaxIdle: time.Minute})
		add := func(key rune, bytes int64, want string) {
			t.Helper()
			if c.Add(key, true, bytes); held(c) != want {
				t.Errorf("after adding %c it holds %q, not %q", key, held(c), want)
			}
		}
		add('a', 4, "a")
		add('b', 4, "ab")
		add('b', 6, "ab")
		c.Get('a')
		add('c', 1, "ac")
		time.Sleep(time.Minute)
		c.Get('a')
		add('d', 1, "ad")
		add('e', 11, "")
		c.config.KeepNewest = true
		add('f', 11, "f")
		add('g', 1, "g")
	})
}

func TestASweepNeedsNoAddition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New[rune, bool](Config{Bytes: 10, MaxIdle: time.Minute, Sweeps: true})
		c.Add('a', true, 1)
		c.Add('b', true, 1)
		for range 5 {
			time.Sleep(50 * time.Second)
			c.Get('b')
		}
		if c.Bytes() != 1 {
			t.Errorf("it holds %d values, of which one is in use", c.Bytes())
		}
		if time.Sleep(2 * time.Minute); c.Bytes() != 0 {
			t.Error("an idle value is still there")
		}
	})
}
