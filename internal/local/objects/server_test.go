package objects_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
)

// exchange is a request, and a regular expression for "STATUS BODY" of its answer.
type exchange struct {
	request, body string
	header        map[string]string
	keys          objects.Keys
	age           time.Duration
	tamper        func(*http.Request) // after signing
	want          string
}

// run makes the exchange and returns what the expression's last group matched.
func (e exchange) run(t *testing.T, url string) string {
	t.Helper()
	method, path, _ := strings.Cut(e.request, " ")
	r, err := http.NewRequestWithContext(t.Context(), method, url+path, strings.NewReader(e.body))
	if err != nil {
		t.Fatal(err)
	}
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(e.body)))
	r.Header.Set("X-Amz-Content-Sha256", hash)
	for name, value := range e.header {
		r.Header.Set(name, value)
	}
	keys := cmp.Or(e.keys, objectstest.Keys)
	err = v4.NewSigner().SignHTTP(t.Context(), aws.Credentials{AccessKeyID: keys.Access, SecretAccessKey: keys.Secret},
		r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "any-region", time.Now().Add(-e.age))
	if err != nil {
		t.Fatal(err)
	}
	if e.tamper != nil {
		e.tamper(r)
	}
	resp, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	got := fmt.Sprint(resp.StatusCode, " ", string(body))
	match := regexp.MustCompile("(?s)^" + e.want).FindStringSubmatch(got)
	if err != nil || match == nil {
		t.Fatalf("%s: got %s (%v), want %s", e.request, got, err, e.want)
	}
	return match[len(match)-1]
}

func play(t *testing.T, url string, script ...exchange) {
	t.Helper()
	for _, e := range script {
		e.run(t, url)
	}
}

func header(name, value string) map[string]string { return map[string]string{name: value} }

func setBody(body string) func(*http.Request) {
	return func(r *http.Request) { r.Body = io.NopCloser(strings.NewReader(body)) }
}

func TestNoKeyNoEntry(t *testing.T) {
	unsign := func(r *http.Request) { r.Header.Del("Authorization") }
	reader, put := objectstest.ReadOnlyKeys, "PUT /turntable/k"
	play(t, objectstest.Start(t),
		exchange{request: put, body: "good", want: "200"},
		exchange{request: "GET /healthz", tamper: unsign, want: "200"},
		exchange{request: "GET /turntable/k", tamper: unsign, want: "403 .*AccessDenied"},
		exchange{request: "GET /turntable", tamper: unsign, want: "403"},
		exchange{request: put, keys: objects.Keys{Access: "nobody", Secret: "x"}, want: "403 .*InvalidAccessKeyId"},
		exchange{request: put, keys: objects.Keys{Access: objectstest.Keys.Access, Secret: reader.Secret}, want: "403 .*SignatureDoesNotMatch"},
		exchange{request: put, age: 48 * time.Hour, want: "403 .*RequestTimeTooSkewed"},
		exchange{request: put, body: "fine", tamper: setBody("evil"), want: "400 .*SHA256Mismatch"},
		exchange{request: put, tamper: func(r *http.Request) { r.URL.Path += "2" }, want: "403"},
		exchange{request: put, tamper: func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "turntable/x") }, want: "403"},
		exchange{request: "GET /turntable/k", tamper: func(r *http.Request) { r.Method = "DELETE" }, want: "403"},
		exchange{request: put, keys: reader, want: "403"},
		exchange{request: "DELETE /turntable/k", keys: reader, want: "403"},
		exchange{request: "POST /turntable?delete", keys: reader, body: "<Delete><Object><Key>k</Key></Object></Delete>", want: "403"},
		exchange{request: "POST /turntable/k?uploads", keys: reader, want: "403"},
		exchange{request: "GET /turntable/k", keys: objectstest.EngineKeys, want: "403"},
		exchange{request: "GET /turntable?list-type=2", keys: reader, want: "200 .*<Key>k<"},
		exchange{request: "GET /turntable/k", keys: reader, want: "200 good$"},
	)
}

func TestObjects(t *testing.T) {
	const md5 = `"781e5e245d69b566979b86e28d23f2c7"`
	put, get := "PUT /turntable/k", "GET /turntable/k"
	play(t, objectstest.Start(t),
		exchange{request: put, header: header("If-Match", md5), want: "412"},
		exchange{request: put, header: header("If-None-Match", "*"), body: "0123456789", want: "200"},
		exchange{request: put, header: header("If-None-Match", "*"), want: "412"},
		exchange{request: put, header: header("If-Match", `"other"`), want: "412"},
		exchange{request: put, header: header("If-Match", md5), body: "0123456789", want: "200"},
		exchange{request: put, header: header("Content-MD5", "eB5eJF1ptWaXm4bijSPyxw=="), body: "damaged", want: "400 .*BadDigest"},
		exchange{request: put + "?tagging", body: "<Tagging/>", want: "501"},
		exchange{request: get, header: header("Range", "bytes=2-4"), want: "206 234$"},
		exchange{request: get, header: header("Range", "bytes=8-99"), want: "206 89$"},
		exchange{request: get, header: header("Range", "bytes=7-"), want: "206 789$"},
		exchange{request: get, header: header("Range", "bytes=-2"), want: "206 89$"},
		exchange{request: get, header: header("Range", "bytes=-99"), want: "206 0123456789$"},
		exchange{request: get, header: header("Range", "bytes=10-"), want: "416"},
		exchange{request: get, header: header("If-Match", `"other"`), want: "412"},
		exchange{request: get, header: header("If-None-Match", md5), want: "304"},
		exchange{request: "PUT /turntable/d/copy", header: header("X-Amz-Copy-Source", "/turntable/k"), want: "200 .*CopyObjectResult"},
		exchange{request: "GET /turntable?delimiter=/&max-keys=1", want: "200 .*true</IsTruncated><NextMarker>d/<.*<CommonPrefixes><Prefix>d/<"},
		exchange{request: "GET /turntable?delimiter=/&marker=d/", want: "200 .*false</IsTruncated><Contents><Key>k<.*<Size>10<.*</Contents></List"},
		exchange{request: "DELETE /turntable/k", want: "204"},
		exchange{request: "HEAD /turntable/k", want: "404"},
		exchange{request: "GET /turntable/d/copy", want: "200 0123456789$"},
		exchange{request: "GET /other/k", want: "404 .*NoSuchBucket"},
	)
}

func TestMultipartUpload(t *testing.T) {
	url := objectstest.Start(t)
	begin := exchange{request: "POST /turntable/k?uploads", want: "200 .*<UploadId>(.*)</UploadId>"}
	upload, aborted := " /turntable/k?uploadId="+begin.run(t, url), " /turntable/k?uploadId="+begin.run(t, url)
	const (
		a = `<Part><PartNumber>1</PartNumber><ETag>"0cc175b9c0f1b6a831c399e269772661"</ETag></Part>`
		b = `<Part><PartNumber>10</PartNumber><ETag>"92eb5ffee6ae2fec3ad71c777531578f"</ETag></Part>`
	)
	play(t, url,
		exchange{request: "PUT" + upload + "&partNumber=10", body: "b", want: "200"},
		exchange{request: "PUT" + upload + "&partNumber=1", body: "not yet a", want: "200"},
		exchange{request: "POST" + upload, body: "<C>" + a + b + "</C>", want: "400 .*InvalidPart"},
		exchange{request: "PUT" + upload + "&partNumber=1", body: "a", want: "200"},
		exchange{request: "POST" + upload, body: "<C>" + b + a + "</C>", want: "400 .*InvalidPart"},
		exchange{request: "GET /turntable?list-type=2", want: "200 .*<KeyCount>0<"},
		exchange{request: "DELETE" + aborted, want: "204"},
		exchange{request: "PUT" + aborted + "&partNumber=1", want: "404 .*NoSuchUpload"},
		exchange{request: "POST" + upload, body: "<C>" + a + b + "</C>", want: "200"},
		exchange{request: "POST" + upload, body: "<C>" + a + "</C>", want: "404 .*NoSuchUpload"},
		exchange{request: "GET /turntable/k", want: "200 ab$"},
	)
}

func TestChunkedBodies(t *testing.T) {
	trailed := map[string]string{
		"X-Amz-Content-Sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Decoded-Content-Length": "9",
		"X-Amz-Trailer": "x-amz-checksum-crc64nvme",
	}
	const chunks, trailer = "4\r\n1234\r\n5\r\n56789\r\n0\r\n", "x-amz-checksum-crc64nvme:rosUhgp5mIg=\r\n\r\n"

	signed := map[string]string{"X-Amz-Content-Sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "X-Amz-Decoded-Content-Length": "4"}
	signedBody := func(data string, signatures [2][]byte) string {
		return fmt.Sprintf("4;chunk-signature=%064x\r\n%s\r\n0;chunk-signature=%064x\r\n\r\n", signatures[0], data, signatures[1])
	}
	signGoodAndSend := func(data string) func(*http.Request) {
		return func(r *http.Request) {
			_, digits, _ := strings.Cut(r.Header.Get("Authorization"), "Signature=")
			seed, _ := hex.DecodeString(digits)
			when, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
			signer := v4.NewStreamSigner(aws.Credentials{SecretAccessKey: objectstest.Keys.Secret}, "s3", "any-region", seed)
			first, _ := signer.GetSignature(t.Context(), nil, []byte("good"), when)
			last, _ := signer.GetSignature(t.Context(), nil, nil, when)
			setBody(signedBody(data, [2][]byte{first, last}))(r)
		}
	}
	put, placeholder := "PUT /turntable/k", signedBody("good", [2][]byte{{0}, {0}})
	play(t, objectstest.Start(t),
		exchange{request: put, header: trailed, body: chunks + trailer, want: "200"},
		exchange{request: put, header: trailed, body: strings.Replace(chunks, "1", "x", 1) + trailer, want: "400 .*BadDigest"},
		exchange{request: put, header: trailed, body: chunks, want: "400 .*BadDigest"},
		exchange{request: put, header: trailed, body: chunks[:15], want: "400 .*IncompleteBody"},
		exchange{request: "GET /turntable/k", want: "200 123456789$"},
		exchange{request: put, header: signed, body: placeholder, tamper: signGoodAndSend("good"), want: "200"},
		exchange{request: put, header: signed, body: placeholder, tamper: signGoodAndSend("evil"), want: "403"},
		exchange{request: "GET /turntable/k", want: "200 good$"},
	)
}
