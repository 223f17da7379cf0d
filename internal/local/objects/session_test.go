package objects_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"maps"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const tokenHeader = "X-Amz-Security-Token"

// as returns the exchanges as made with some keys, and with a session token if there is one.
func as(keys objects.Keys, token string, script ...exchange) []exchange {
	for i := range script {
		script[i].keys = keys
		if token != "" {
			signed := header(tokenHeader, token)
			maps.Copy(signed, script[i].header)
			script[i].header = signed
		}
	}
	return script
}

func vend(t *testing.T, url string, access store.Access) (objects.Keys, string) {
	t.Helper()
	keys, err := objectstest.Client(t, url, objectstest.Keys).Vendor("").Keys(t.Context(), access)
	if err != nil {
		t.Fatal(err)
	}
	return objects.Keys{Access: keys.AccessKeyID, Secret: keys.SecretAccessKey}, keys.SessionToken
}

func TestEnginesKeysReachNothingElse(t *testing.T) {
	const data, denied = "tables/1/data/f.deletes.parquet", "403 .*AccessDenied"
	staging := table.StagingPrefixOf(1, "ann")
	staged := "/turntable/" + staging + "f"
	ours := []string{"packs/1/p", "tables/1/manifests/m", "tables/1/deletes/d", "tables/1/index/i", "created-tables/1/data/x", "tables/1/data"}
	others := []string{"tables/10/data/f", table.StagingPrefixOf(1, "bob") + "f", table.StagingPrefixOf(10, "ann") + "f"}
	for _, kind := range []string{"vended", "for all engines"} {
		t.Run(kind, func(t *testing.T) {
			url := objectstest.Start(t)
			for _, key := range append(append(ours, others...), data) {
				play(t, url, exchange{request: "PUT /turntable/" + key, body: "ours", want: "200"})
			}
			keys, token, hidden := objectstest.EngineKeys, "", ours
			if kind == "vended" {
				keys, token = vend(t, url, store.Access{Read: table.EnginePrefixes(1), Write: []string{staging}, Stray: table.StrayDeletes(table.EnginePrefixes(1))})
				hidden = append(hidden, others...)
			}
			try := func(script ...exchange) { t.Helper(); play(t, url, as(keys, token, script...)...) }

			for _, key := range hidden {
				try(
					exchange{request: "GET /turntable/" + key, want: denied},
					exchange{request: "HEAD /turntable/" + key, want: "403"},
					exchange{request: "GET /turntable?prefix=" + key, want: denied},
					exchange{request: "PUT " + staged, header: header("X-Amz-Copy-Source", "/turntable/"+key), want: denied},
					exchange{request: "PUT " + staged, header: header(store.RequiresHeader, key), want: "412"},
					// A key is only text, so these name other objects, which do not exist.
					exchange{request: "GET /turntable/tables/1/data/../../../" + key, want: "404"},
					exchange{request: "PUT " + staged, header: header("X-Amz-Copy-Source", "turntable/tables/1/data/%2e%2e%2f..%2f..%2f"+key), want: "404"},
				)
			}
			parts := "?uploadId=" + exchange{request: "POST /turntable/" + data + "?uploads", want: "200 .*<UploadId>(.*)</UploadId>"}.run(t, url)
			for _, key := range append(hidden, data) {
				both := "<Delete><Object><Key>" + staging + "f</Key></Object><Object><Key>" + key + "</Key></Object></Delete>"
				try(
					exchange{request: "PUT /turntable/" + key, want: denied},
					exchange{request: "DELETE /turntable/" + key, want: denied},
					exchange{request: "POST /turntable?delete", body: both, want: denied},
					exchange{request: "POST /turntable/" + key + "?uploads", want: denied},
					exchange{request: "DELETE /turntable/" + key + parts, want: denied},
					exchange{request: "PUT " + staged + parts + "&partNumber=1", want: "404 .*NoSuchUpload"},
					exchange{request: "PUT /turntable/" + staging + "../../../" + key, body: "evil", want: "200"},
					exchange{request: "DELETE /turntable/" + staging + "../../../" + key, want: "204"},
				)
				play(t, url, exchange{request: "GET /turntable/" + key, want: "200 ours$"})
			}

			upload := staged + "?uploadId=" + as(keys, token, exchange{request: "POST " + staged + "?uploads", want: "200 .*<UploadId>(.*)</UploadId>"})[0].run(t, url)
			try(
				exchange{request: "GET /turntable", want: denied},
				exchange{request: "GET /turntable?prefix=tables/1", want: denied},
				exchange{request: "GET /turntable/" + data, want: "200 ours$"},
				exchange{request: "GET /turntable?prefix=tables/1/data/", want: "200 .*<KeyCount>1<"},
				exchange{request: "PUT " + upload + "&partNumber=1", body: "a", want: "200"},
				exchange{request: "POST " + upload, body: "<C><Part><PartNumber>1</PartNumber><ETag>*</ETag></Part></C>", want: "200"},
				exchange{request: "GET " + staged, want: "200 a$"},
				exchange{request: "DELETE " + staged, want: "204"},
				exchange{request: "PUT /turntable/tables/1/data/f" + table.StrayDeletesSuffix, want: "200"},
				exchange{request: "PUT /turntable/tables/1/data/f" + table.StrayDeletesSuffix + ".manifest", want: denied},
				exchange{request: "PUT /turntable/tables/1/manifests/f" + table.StrayDeletesSuffix, want: denied},
			)
		})
	}
}

func TestTemporaryKeysCannotBeWidenedOrProlonged(t *testing.T) {
	url := objectstest.Start(t)
	play(t, url, exchange{request: "PUT /turntable/tables/2/data/f", want: "200"})
	get := func(want string) exchange { return exchange{request: "GET /turntable/tables/2/data/f", want: want} }
	keys, token := vend(t, url, store.Access{Read: table.EnginePrefixes(1)})
	_, othersToken := vend(t, url, store.Access{Read: table.EnginePrefixes(2)})
	text, _ := base64.RawURLEncoding.DecodeString(token)
	forged := base64.RawURLEncoding.EncodeToString(bytes.ReplaceAll(text, []byte("tables/1/"), []byte("tables/2/")))
	play(t, url, as(keys, forged, get("403 .*SignatureDoesNotMatch"))...)
	play(t, url, as(keys, othersToken, get("403 .*SignatureDoesNotMatch"))...)
	play(t, url, as(keys, "", get("403 .*InvalidAccessKeyId"))...)
	play(t, url, as(keys, token, exchange{request: "PUT /turntable/tables/1/data/f", want: "403"})...)
	play(t, url, as(objects.Keys{Access: "ASIAFROMAMAZON", Secret: "x"}, token, get("403 .*InvalidAccessKeyId"))...)

	if _, err := objectstest.Client(t, url, objectstest.EngineKeys).Vendor("").Keys(t.Context(), store.Access{}); err == nil || errors.Is(err, store.ErrNoKeys) {
		t.Errorf("the bundled store's refusal is taken for: %v", err)
	}

	assume := func(keys objects.Keys, token, policy string, seconds int32) (*sts.AssumeRoleOutput, error) {
		client := sts.New(sts.Options{Region: "any", BaseEndpoint: &url, Credentials: credentials.NewStaticCredentialsProvider(keys.Access, keys.Secret, token)})
		return client.AssumeRole(t.Context(), &sts.AssumeRoleInput{RoleArn: new("any"), RoleSessionName: new("any"), Policy: &policy, DurationSeconds: &seconds})
	}
	const all = `{"Effect":"Allow","Action":["s3:GetObject"],"Resource":["*"]}`
	for why, c := range map[string]struct {
		keys              objects.Keys
		token, statements string
	}{
		"temporary keys":       {keys, token, all},
		"the keys for engines": {objectstest.EngineKeys, "", all},
		"a wrong secret":       {objects.Keys{Access: objectstest.Keys.Access, Secret: "x"}, "", all},
		"a denial":             {objectstest.Keys, "", all + `,{"Effect":"Deny"}`},
		"an unknown condition": {objectstest.Keys, "", `{"Effect":"Allow","Condition":{"Bool":{}}}`},
	} {
		if _, err := assume(c.keys, c.token, `{"Statement":[`+c.statements+`]}`, 900); err == nil {
			t.Errorf("keys were made in spite of %s", why)
		}
	}
	for seconds, want := range map[int32]string{900: "200", 0: "400 .*ExpiredToken"} {
		made, err := assume(objectstest.Keys, "", `{"Statement":[`+all+`]}`, seconds)
		if err != nil {
			t.Fatal(err)
		}
		c := made.Credentials
		play(t, url, as(objects.Keys{Access: *c.AccessKeyId, Secret: *c.SecretAccessKey}, *c.SessionToken, get(want))...)
	}
}
