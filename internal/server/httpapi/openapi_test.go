package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
)

var loadDescription = sync.OnceValues(func() (routers.Router, error) {
	// The description gives an NDJSON stream as the list of its lines.
	openapi3filter.RegisterBodyDecoder(ndjsonType,
		func(body io.Reader, _ http.Header, _ *openapi3.SchemaRef, _ openapi3filter.EncodingFn) (any, error) {
			lines := []any{}
			for decoder := json.NewDecoder(body); decoder.More(); {
				lines = append(lines, nil)
				if err := decoder.Decode(&lines[len(lines)-1]); err != nil {
					return nil, err
				}
			}
			return lines, nil
		})
	description, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err != nil {
		return nil, err
	}
	// Clients should bear with new fields, but this test must notice one that is not described.
	for _, schema := range description.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	return legacy.NewRouter(description)
})

// holdToDescription is applied to every answer that any test of this package gets.
func holdToDescription(t *testing.T, response *http.Response, body []byte) {
	t.Helper()
	router, err := loadDescription()
	if err != nil {
		t.Fatal(err)
	}
	route, _, err := router.FindRoute(response.Request)
	if _, undescribed := errors.AsType[*routers.RouteError](err); undescribed {
		return // the test below shows that it is none of ours
	}
	if err == nil {
		err = openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
			RequestValidationInput: &openapi3filter.RequestValidationInput{Request: response.Request, Route: route},
			Status:                 response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body)),
			Options: &openapi3filter.Options{IncludeResponseStatus: true},
		})
	}
	if err != nil {
		t.Errorf("%s %s: the %d is not as described: %v", response.Request.Method, response.Request.URL, response.StatusCode, err)
	}
}

func TestTheDescriptionHasExactlyTheRoutesParametersAndCodes(t *testing.T) {
	f := serve(t)
	description, err := openapi3.NewLoader().LoadFromData([]byte(f.send(t, "GET /openapi.json", "", "Authorization", "").body))
	if err != nil {
		t.Fatal(err)
	}
	if err := description.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	same := func(what string, described, served []string) {
		t.Helper()
		slices.Sort(described)
		if served = slices.Compact(slices.Sorted(slices.Values(served))); !slices.Equal(described, served) {
			t.Errorf("%s:\ndescribed %q\nserved    %q", what, described, served)
		}
	}

	var described, served []string
	for path, item := range description.Paths.Map() {
		for method, operation := range item.Operations() {
			described = append(described, method+" "+path+map[bool]string{true: " (open)"}[operation.Security != nil])
		}
	}
	h := handler{Config: Config{Metrics: http.NotFoundHandler(), Status: http.NotFoundHandler()}}
	for _, rt := range append(h.routes(), h.mounts()...) {
		served = append(served, rt.method+" "+rt.path+map[bool]string{true: " (open)"}[rt.right == open])
	}
	same("routes", described, served)

	for path, names := range map[string][]string{"rows": readParameters, "versions": historyParameters} {
		described = nil
		for _, parameter := range description.Paths.Value("/v1/tables/{table}/" + path).Get.Parameters {
			described = append(described, parameter.Value.Name)
		}
		same("parameters of "+path, described, append(slices.Clip(names), generationHeader))
	}
	rows := description.Paths.Value("/v1/tables/{table}/rows")
	same("formats of reads", slices.Collect(maps.Keys(rows.Get.Responses.Status(200).Value.Content)), append(slices.Collect(maps.Keys(writers)), envelopeType))
	same("formats of writes", slices.Collect(maps.Keys(rows.Post.RequestBody.Value.Content)), append(slices.Collect(maps.Keys(writers)), jsonType))

	described, served = nil, nil
	for _, code := range description.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum {
		described = append(described, code.(string))
	}
	for _, kind := range problemKinds {
		served = append(served, kind.code)
	}
	same("codes", described, served)

	for _, path := range []string{"/v1/cluster", "/v1/tables", "/v1/tables/scans"} {
		if a := f.send(t, "GET "+path, "").expect(t, 200); !strings.HasPrefix(a.body, "{") {
			t.Errorf("%s: %s", path, a.body)
		}
	}
}

func TestEveryRouteRefusesWhatItWouldIgnore(t *testing.T) {
	f := serve(t)
	description, err := openapi3.NewLoader().LoadFromData([]byte(f.send(t, "GET /openapi.json", "").body))
	if err != nil {
		t.Fatal(err)
	}
	for _, rt := range new(handler).routes() {
		if rt.right == open {
			continue
		}
		var described []string
		for _, parameter := range description.Paths.Value(rt.path).GetOperation(rt.method).Parameters {
			if parameter.Value.In == "query" {
				described = append(described, parameter.Value.Name)
			}
		}
		request := rt.method + " " + rt.path
		if known := knownParameters[request]; !slices.Equal(slices.Sorted(slices.Values(known)), slices.Sorted(slices.Values(described))) {
			t.Errorf("%s takes %q, and is described with %q", request, known, described)
		}
		request = strings.NewReplacer("{table}", "scans", "{", "", "}", "").Replace(request)
		f.send(t, request+"?wher=id.eq.7", "").expect(t, 400, "unknown parameter")
		f.send(t, request+"?a;b", "").expect(t, 400, "percent-encoded")
		if rt.method == http.MethodDelete {
			f.send(t, request, `{"where": "id.eq.7"}`).expect(t, 400, "no body")
		}
	}
}
