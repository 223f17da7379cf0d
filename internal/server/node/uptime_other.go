//go:build !linux

package node

import "time"

// uptime is not known here.
func uptime() time.Duration { return 0 }
