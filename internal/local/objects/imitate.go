package objects

import (
	"net/http"
	"time"
)

// Delay draws how long a request takes in a store with this profile, for a proxy that imitates one. Slow moments count from started.
func Delay(profile string, started time.Time, r *http.Request) time.Duration {
	return (&Server{profile: profile, started: started}).delay(r)
}
