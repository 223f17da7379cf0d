package cluster

import (
	"bytes"
	"io"
	"net/http"
)

const generationHeader = "Turntable-Generation"

// Do is client.Do for a test that means whichever table has the name. If a node asks for the generation, it sends the one that
// the refusal shows. To see the refusal itself, give the request that header with an empty value.
func Do(client *http.Client, request *http.Request) (*http.Response, error) {
	for {
		response, err := client.Do(again(request))
		if _, given := request.Header[generationHeader]; err != nil || given || response.StatusCode != http.StatusPreconditionRequired {
			return response, err
		}
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		meant := again(request)
		meant.Header.Set(generationHeader, response.Header.Get(generationHeader))
		if response, err = client.Do(meant); err != nil || response.StatusCode != http.StatusConflict {
			return response, err
		}
		problem, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if response.Body = io.NopCloser(bytes.NewReader(problem)); err != nil || !bytes.Contains(problem, []byte("GET the table to see what it is now")) {
			return response, err
		}
	}
}

// again returns a copy of a request, with its body unread.
func again(request *http.Request) *http.Request {
	copied := request.Clone(request.Context())
	if request.GetBody != nil {
		copied.Body, _ = request.GetBody() // That of a body in memory can't fail.
	}
	return copied
}
