package httpapi

import (
	"strings"
	"testing"
)

func TestNothingIsServedAfterARequestWhoseEndIsAmbiguous(t *testing.T) {
	url := listen(t, newServer(new(echo)))
	const body, next = "\r\n\r\n1\r\na\r\n0\r\n\r\n", "GET / HTTP/1.1\r\nHost: a\r\n\r\n"
	for request, want := range map[string]int{
		"POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked" + body:                                                       2,
		"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 19\r\n\r\nTransfer-Encoding:\n":                                          2,
		"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 38\r\nTransfer-Encoding: chunked" + body:                                 1,
		"POST / HTTP/1.1\nHost: a\ntransfer-encoding:chunked\nA: " + strings.Repeat("b", 20_000) + "\nCONTENT-LENGTH:38" + body: 1,
		"GET / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n":                                        1,
		"CONNECT /iceberg/v1/namespaces//tables/x HTTP/1.1\r\nHost: a\r\n\r\n":                                                  0,
	} {
		if got := exchange(t, url, []byte(request+next), func(int) bool { return false }); len(got) != want {
			t.Errorf("%.100q and another got %d answers, want %d", request, len(got), want)
		}
	}
}

func TestANullInANewTokenDoesNotMeanAll(t *testing.T) {
	f := serve(t)
	for _, field := range []string{`"tables": null`, `"tables": []`, `"tables": ["a"], "tables": null`, `"producer": null`} {
		f.send(t, "POST /v1/tokens", `{"name": "a", "right": "read", `+field+`}`).expect(t, 400, "is empty")
	}
}

func TestAJSONBodysValuesAreCountedBeforeItIsDecoded(t *testing.T) {
	serve(t).send(t, "PUT /v1/tables/wide", `{"columns":[`+strings.Repeat("{},", maxJSONValues+1)+`{}]}`).expect(t, 400, "more than 30000 values")
}

func TestNestedJSONValuesAreCountedAtBothDoors(t *testing.T) {
	nested := "[" + strings.Repeat(strings.Repeat(`{"":`, 9000)+"0"+strings.Repeat("}", 9000)+",", 4) + "0]"
	node := serve(t)
	for _, request := range []string{"PUT /v1/tables/wide", "POST /iceberg/rw/v1/transactions/commit"} {
		node.send(t, request, nested).expect(t, 400, "more than 30000 values")
	}
}
