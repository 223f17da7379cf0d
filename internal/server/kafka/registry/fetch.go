package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	maxReferences = 200
	// maxAnswer leaves room for a schema's escapes.
	maxAnswer = 4 * framed.MaxSchemaBytes
	// The registry's codes for a subject, a version and a schema that it does not have.
	firstMissingCode, lastMissingCode = 40401, 40403
)

var (
	errMissing  = errors.New("the schema registry does not have the record's schema")
	errTooLarge = table.Invalidf("the record's schema can't be used: it may have %d references, and %d bytes with them", maxReferences, framed.MaxSchemaBytes)
)

type reference struct {
	Name, Subject string
	Version       int
}

type answer struct {
	Schema, SchemaType string
	References         []reference
	ErrorCode          int `json:"error_code"`
}

// fetching gathers what one schema refers to.
type fetching struct {
	*Client
	referred referred
	bytes    int
}

func (c *Client) fetch(id uint32) (*framed.Schema, error) {
	ctx, cancel := context.WithTimeout(c.ctx, lookupWait)
	defer cancel()
	select {
	case c.places <- struct{}{}:
		defer func() { <-c.places }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	f := fetching{Client: c, referred: referred{}}
	a, err := f.withReferences(ctx, c.base.JoinPath("schemas/ids", strconv.Itoa(int(int32(id))))) // The registry's ids have a sign.
	if errors.Is(err, errTooLarge) {
		return framed.Unusable(err), nil
	} else if err != nil {
		return nil, err
	}
	return f.referred.compile(a), nil
}

func (f *fetching) withReferences(ctx context.Context, at *url.URL) (answer, error) {
	a, err := f.get(ctx, at)
	if err != nil {
		return a, err
	}
	f.bytes += len(a.Schema)
	for _, r := range a.References {
		if _, seen := f.referred[r]; seen {
			continue
		} else if f.referred[r] = (answer{}); len(f.referred) > maxReferences || f.bytes > framed.MaxSchemaBytes {
			return a, errTooLarge
		}
		at := f.base.JoinPath("subjects", url.PathEscape(r.Subject), "versions", strconv.Itoa(r.Version))
		at.RawQuery = "deleted=true"
		if f.referred[r], err = f.withReferences(ctx, at); err != nil {
			return a, err
		}
	}
	return a, nil
}

// get believes that something is missing only if the registry itself says so. A 404 of a proxy, or for a wrong address, must not make rejects.
func (c *Client) get(ctx context.Context, at *url.URL) (a answer, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, at.String(), nil)
	if err != nil {
		return a, errors.New("the registry's address is no URL")
	}
	request.Header.Set("Accept", "application/vnd.schemaregistry.v1+json, application/json")
	response, err := c.http.Do(request)
	if err != nil {
		return a, errors.Unwrap(err) // without the URL, since producers are shown this
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer+1))
	switch isJSON := json.Unmarshal(body, &a) == nil; {
	case err != nil:
		return a, err
	case response.StatusCode == http.StatusNotFound && a.ErrorCode >= firstMissingCode && a.ErrorCode <= lastMissingCode:
		return a, fmt.Errorf("%w, not at %.200s", errMissing, at.Path)
	case response.StatusCode != http.StatusOK:
		return a, fmt.Errorf("it has answered with the status %d", response.StatusCode)
	case len(body) > maxAnswer:
		return a, errTooLarge
	case !isJSON || a.Schema == "":
		return a, errors.New("its answer is no schema")
	}
	return a, nil
}
