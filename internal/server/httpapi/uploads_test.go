package httpapi

import (
	"fmt"
	"net"
	"strings"
	"testing"
)

func (f *fake) uploading() int64 { return f.Arriving().Held() }

func TestAnUploadThatIsPushedOutIsToldSoAndLandsNothing(t *testing.T) {
	f, _ := serveRevocable(t, func(*Config) {})
	f.Arriving().SetSize(3*testMaxBody, 0) // for two large bodies
	body := oneRow + strings.Repeat(" ", testMaxBody-len(oneRow))
	var slow []net.Conn
	for i := range int64(2) {
		slow = append(slow, dial(t, f.url, postRows+" HTTP/1.1", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body[:len(body)-1])))
		await(t, "the body has its room", func() bool { return f.uploading() > (i+1)*testMaxBody })
	}
	f.awaitAdmitted(t, func(n int64) bool { return n == 0 })
	f.send(t, postRows, body, "Authorization", "Bearer other").expect(t, 200, `"version":1`)
	f.awaitOpen(t, 1)
	statuses := map[int]int{}
	for _, conn := range slow {
		conn.Write([]byte(" "))
		statuses[statusOn(t, conn)]++
	}
	if statuses[200] != 1 || statuses[429] != 1 {
		t.Errorf("the slow uploads got %v", statuses)
	}
	f.send(t, "GET /v1/tables/scans", "").expect(t, 200, `"version":2`)
	if held := f.uploading(); held != 0 {
		t.Errorf("%d bytes are still held", held)
	}
}
