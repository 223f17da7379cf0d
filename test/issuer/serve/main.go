// Command serve runs package issuer for the tests in Python. It prints its URL, and ends with its input.
package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/turntable-db/turntable/test/issuer"
)

func main() {
	life := flag.Duration("life", time.Hour, "how long its JWTs are valid")
	once := flag.Bool("renews-for-long", false, "give a client an hour with each JWT but its first")
	flag.Parse()
	is := issuer.Start(*life)
	defer is.Close()
	is.RenewsForLong.Store(*once)
	fmt.Println(is.URL)
	_, _ = io.Copy(io.Discard, os.Stdin)
}
