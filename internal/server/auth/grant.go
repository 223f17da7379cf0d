package auth

import (
	"fmt"
	"strings"
	"time"
	"unique"

	"github.com/turntable-db/turntable/internal/table"
)

// grant is what a node remembers of a token. It is small, because every node holds them all.
type grant struct {
	names                string // starts with the token's name, and ends with its producer
	value                string // of its Where
	shared               unique.Handle[shared]
	expires              int64  // in Unix microseconds; zero for never
	created              uint32 // in Unix seconds
	nameSize, producerAt uint16
	right                Right
}

// shared is the part of a grant that like tokens have in common.
type shared struct {
	tables string // joined by commas; empty for all
	makers makers
	column string // of its Where
	madeBy string
	quota  Quota
}

func grantOf(t *Token) grant {
	return grant{
		names: t.Name + t.Producer, nameSize: uint16(len(t.Name)), producerAt: uint16(len(t.Name)), right: t.Right, expires: t.expiry(), created: uint32(t.Created.Unix()),
		shared: unique.Make(shared{strings.Join(t.Tables, ","), t.makers, t.Where.Column, t.MadeBy, t.Quota}), value: t.Where.Value,
	}
}

func (t *Token) expiry() int64 {
	if t.Expires.IsZero() {
		return 0
	}
	return t.Expires.UnixMicro()
}

func (g grant) token() Token {
	id, shared := g.identity(), g.shared.Value()
	t := Token{Name: id.Name, Right: g.right, Producer: id.Producer, Created: time.Unix(int64(g.created), 0).UTC(), Expires: id.Expires.UTC(), MadeBy: shared.madeBy, Quota: shared.quota, Where: id.Where}
	if shared.tables != "" {
		t.Tables = strings.Split(shared.tables, ",")
	}
	return t
}

func (g grant) name() string { return g.names[:g.nameSize] }

func (g grant) expired(now time.Time) bool { return g.expires != 0 && now.UnixMicro() >= g.expires }

// size is about the most memory that the grant takes, with its place in the map.
func (g grant) size() int { return 140 + len(g.names) + len(g.value) + len(g.shared.Value().tables) }

func (g grant) identity() Identity {
	id := Identity{Name: g.name(), Producer: g.names[g.producerAt:]}
	if g.shared != (unique.Handle[shared]{}) { // which the zero grant lacks
		shared := g.shared.Value()
		id.BytesPerSecond, id.Where = shared.quota.BytesPerSecond, table.Where{Column: shared.column, Value: g.value}
	}
	if g.expires != 0 {
		id.Expires = time.UnixMicro(g.expires)
	}
	return id
}

func (g grant) allows(right Right, tbl string) error {
	if !g.right.includes(right) {
		return fmt.Errorf("%w: it needs the right to %s, and token %s may only %s", ErrForbidden, right, g.identity().Name, g.right)
	}
	if right&OwnRows == 0 && g.shared.Value().column != "" {
		return fmt.Errorf("%w: token %s may only write and read the rows whose %s is %q", ErrForbidden, g.name(), g.shared.Value().column, g.value)
	}
	if tbl == "" || g.shared.Value().tables == "" {
		return nil
	}
	for allowed := range strings.SplitSeq(g.shared.Value().tables, ",") {
		if allowed == tbl {
			return nil
		}
	}
	return fmt.Errorf("%w: token %s is limited to some tables", ErrForbidden, g.identity().Name)
}
