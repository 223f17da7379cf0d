package packs

import "github.com/turntable-db/turntable/internal/recovery/replay"

// A replay secures no pack on a store that lacks the method.
var _, _ replay.Replicated = (*routed)(nil), (*Strays)(nil)
