package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/iceberg"
	"github.com/turntable-db/turntable/internal/sys/delay"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// serveFunc answers a request, or returns an error without having sent anything.
type serveFunc func(http.ResponseWriter, *http.Request) error

// route is one method on one path. A {table} in the path is the table that the right is needed on.
type route struct {
	method, path string
	right        auth.Right
	serve        serveFunc
}

const (
	open       auth.Right = 0 // needs no token
	anyMethod             = ""
	rowsPath              = "/v1/tables/{table}/rows"
	writesPath            = "/v1/writes"
)

// routes lists what this package answers itself. A test holds openapi.yaml to it.
func (h *handler) routes() []route {
	return []route{
		{http.MethodPost, rowsPath, auth.Append | auth.OwnRows, h.write},
		{http.MethodPost, writesPath, auth.Append | auth.OwnRows, h.writeBundle},
		{http.MethodOptions, "/v1/tables/{table}/rows", auth.Any | auth.OwnRows, h.describeWrites},
		{http.MethodGet, "/v1/tables/{table}/producers/{producer}", auth.Any | auth.OwnRows, h.lastSequence},
		{http.MethodGet, "/v1/tables/{table}/load-notes/{name}", auth.Append | auth.OwnRows, h.getNote},
		{http.MethodPut, "/v1/tables/{table}/load-notes/{name}", auth.Append | auth.OwnRows, h.putNote},
		{http.MethodGet, "/v1/tables/{table}/rows", auth.Read | auth.OwnRows, h.read},
		{http.MethodDelete, "/v1/tables/{table}/rows", auth.Admin, h.meant(h.deleteRows)},
		{http.MethodGet, "/v1/tables/{table}/rejects", auth.Read, h.readRejects},
		{http.MethodDelete, "/v1/tables/{table}/rejects", auth.Admin, h.meant(h.deleteRejects)},
		{http.MethodGet, "/v1/tables/{table}/versions", auth.Read, h.history},
		{http.MethodPut, "/v1/tables/{table}", auth.Admin, h.createTable},
		{http.MethodPost, "/v1/tables/{table}/columns", auth.Admin, h.addColumn},
		{http.MethodPatch, "/v1/tables/{table}", auth.Admin, h.patchTable},
		{http.MethodDelete, "/v1/tables/{table}", auth.Admin, h.dropTable},
		{http.MethodPost, "/v1/tables/{table}/undrop", auth.Admin, h.undropTable},
		{http.MethodPatch, "/v1/tables/{table}/columns/{column}", auth.Admin, h.patchColumn},
		{http.MethodDelete, "/v1/tables/{table}/columns/{column}", auth.Admin, h.dropColumn},
		{http.MethodGet, "/v1/tables/{table}", auth.Read, h.describeTable},
		{http.MethodGet, "/v1/tables", auth.Read, h.listTables},
		{http.MethodGet, "/v1/cluster", auth.Read, h.cluster},
		{http.MethodPost, "/v1/cluster/finish-upgrade", auth.Admin, h.unlimited(h.finishUpgrade)},
		{http.MethodPut, "/v1/cluster/groups", auth.Admin, h.unlimited(h.raiseGroups)},
		{http.MethodPost, "/v1/tokens", auth.Admin, h.unlimited(h.createToken)},
		{http.MethodGet, "/v1/tokens", auth.Admin, h.unlimited(h.listTokens)},
		{http.MethodDelete, "/v1/tokens/{name}", auth.Admin, h.unlimited(h.revokeToken)},
		{http.MethodGet, "/v1/topics", auth.Admin, h.unlimited(h.listTopics)},
		{http.MethodGet, "/v1/topics/{name}", auth.Admin, h.unlimited(h.getTopic)},
		{http.MethodPut, "/v1/topics/{name}", auth.Admin, h.unlimited(h.setTopic)},
		{http.MethodDelete, "/v1/topics/{name}", auth.Admin, h.unlimited(h.deleteTopic)},
		{http.MethodGet, "/v1/consumers", auth.Read, h.listConsumers},
		{http.MethodGet, "/healthz", open, h.healthy},
		{http.MethodGet, "/readyz", open, h.ready},
		{http.MethodGet, "/openapi.json", open, h.inTurn(describeAPI)},
	}
}

// mounts lists what other packages answer.
func (h *handler) mounts() (routes []route) {
	mount := func(to http.Handler, method string, right auth.Right, paths ...string) {
		if to == nil {
			return
		}
		serve := infallible(to)
		if right == open {
			serve = h.inTurn(serve)
		}
		for _, path := range paths {
			routes = append(routes, route{method, path, right, serve})
		}
	}
	if h.Metrics != nil {
		routes = append(routes, route{http.MethodGet, "/metrics", open, h.metrics})
	}
	mount(h.Page, http.MethodGet, open, "/{$}", "/ui/")
	if h.Status != nil {
		routes = append(routes, route{http.MethodGet, "/v1/status", auth.Read, h.unlimited(infallible(h.Status))})
	}
	if h.Iceberg != nil {
		for _, base := range iceberg.Bases {
			// The longer paths are there so that a token limited to some tables is held to them.
			for _, path := range []string{"", "/", "/v1" + iceberg.TablePath, "/v1" + iceberg.TablePath + "/"} {
				routes = append(routes, route{anyMethod, base + path, auth.Read, h.iceberg})
			}
		}
	}
	return routes
}

// metrics refuses no token, so that a scraper whose token has ended, or can't be checked, still sees how the node is.
func (h *handler) metrics(w http.ResponseWriter, r *http.Request) error {
	shown := h.Metrics
	if h.AllMetrics != nil && h.Auth.Authorize(bearer(r), auth.Read, auth.AllTables) == nil {
		shown = h.AllMetrics
	}
	return h.inTurn(infallible(shown))(w, r)
}

// infallible adapts a handler that answers its own errors.
func infallible(to http.Handler) serveFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		to.ServeHTTP(w, r)
		return nil
	}
}

// inTurn is for an answer that takes work, but no token. It is built in one of very few places, for which
// addresses take turns, and sent afterwards, so that a client that does not read holds no place.
func (h *handler) inTurn(serve serveFunc) serveFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		var stranger limit.Client
		if c := connOf(r); c != nil {
			stranger = c.Stranger()
		}
		answer := &unsent{ResponseWriter: w}
		err := func() error {
			release, err := h.pages.TakeFor(r.Context(), stranger, 1)
			if err != nil {
				return err
			}
			defer release()
			defer delay.Sleep(time.Nanosecond) // to the back of the runtime's poller, behind all that can run now
			return serve(answer, r)
		}()
		if err == nil {
			_, _ = answer.body.WriteTo(w) // there is no one left to tell
		}
		return err
	}
}

// unsent keeps a response's body in memory.
type unsent struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (u *unsent) Write(p []byte) (int, error) { return u.body.Write(p) }

// iceberg hands a request to the Iceberg catalog, with its whole body, and says who sent it.
func (h *handler) iceberg(w http.ResponseWriter, r *http.Request) error {
	if r.ContentLength != 0 {
		var b body
		defer b.drop()
		if err := h.receive(w, r, &b, maxJSONBody, func(int64) error { return nil }); err != nil {
			return err
		}
		if err := h.chargeJSON(r, b.bytes); err != nil {
			return err
		}
		r = r.WithContext(r.Context()) // a copy, since the server goes on using the body
		r.Body = io.NopCloser(bytes.NewReader(b.bytes))
	}
	token := bearer(r)
	id, err := h.Auth.Identify(token)
	if err != nil {
		return err
	}
	h.Iceberg.ServeHTTP(w, r.WithContext(iceberg.WithCaller(h.scoped(r.Context(), token), iceberg.Caller{
		Sender:    rows.Sender{Name: id.TokenName(), Where: id.Where, Clock: h.Clock},
		ID:        auth.IDOf(id.Principal(token)),
		Array:     auth.ArrayOf(token),
		Expires:   id.Expires,
		Renews:    id.Issuer != "",
		Authorize: func(right auth.Right, name string) error { return h.Auth.Authorize(token, right, name) },
		Charge:    func(bytes int) { h.Quotas.Overdraw(token, bytes) },
	})))
	return nil
}

// mux matches paths only, and leaves methods to dispatch, because its own 404 and 405
// are plain text and would come before the check of the token.
func (h *handler) mux() http.Handler {
	paths := map[string]map[string]route{"/": nil}
	for _, rt := range append(h.routes(), h.mounts()...) {
		if paths[rt.path] == nil {
			paths[rt.path] = map[string]route{}
		}
		paths[rt.path][rt.method] = rt
		if rt.method == http.MethodGet {
			paths[rt.path][http.MethodHead] = rt
		}
	}
	mux := http.NewServeMux()
	for path, methods := range paths {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			if err := h.dispatch(w, r, methods); err != nil {
				h.fail(w, r, err)
			}
		})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkPath(r); err != nil {
			h.fail(w, r, err)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// checkPath refuses the paths that a ServeMux would redirect to their shortest form. A client that followed
// would send its request to something else: DELETE /v1/tables/t/columns/.. would drop the table.
func checkPath(r *http.Request) error {
	segments := r.URL.EscapedPath() + "/"
	if strings.Contains(r.URL.EscapedPath(), "//") || strings.Contains(segments, "/./") || strings.Contains(segments, "/../") {
		return fmt.Errorf("%w: the path has a doubled slash, or . or .. between slashes; in a name, write a dot as %%2E", table.ErrInvalid)
	}
	return nil
}

func (h *handler) dispatch(w http.ResponseWriter, r *http.Request, methods map[string]route) error {
	rt, ok := methods[r.Method]
	if !ok {
		if rt, ok = methods[anyMethod]; !ok {
			return h.noRoute(w, r, methods)
		}
	}
	if rt.right == open {
		return rt.serve(w, r)
	}
	name := table.CanonicalName(r.PathValue("table"))
	if r.PathValue("namespace") != "" {
		name = iceberg.TableName(r)
	} else if name != r.PathValue("table") {
		r.SetPathValue("table", name)
	}
	if name == table.ConsumerGroups && givesUpVersion(r) {
		name = auth.AllTables
	}
	if r.Method == http.MethodPost && (rt.path == rowsPath || rt.path == writesPath) {
		h.awaitCluster(r)
	}
	if err := h.Auth.Authorize(bearer(r), rt.right, name); err != nil {
		return err
	}
	if c := connOf(r); c != nil {
		c.Trust(bearer(r))
		c.Hold(c.headerBytes)
	}
	if err := checkUnderstood(r, rt); err != nil {
		return err
	}
	if !hasOwnLimit(r, rt) {
		hold := &limit.Hold{Client: clientOf(r)}
		if err := h.underWay.Resize(hold, 1); err != nil {
			return err
		}
		defer func() { _ = h.underWay.Resize(hold, 0) }() // which cannot fail
	}
	ctx, err := started(r.Context(), w, r)
	if err != nil {
		return err
	}
	if r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodOptions {
		ctx = catalog.Showing(ctx)
	}
	r = r.WithContext(limit.WithRequest(ctx, clientOf(r), nil))
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		if h.Process != 0 {
			w.Header().Set(processHeader, strconv.FormatUint(h.Process, 10))
		}
		return h.serveWatched(w, r, rt.serve)
	}
	if rt.path != rowsPath && rt.path != writesPath {
		token := bearer(r)
		authorize := func() error { return h.Auth.Authorize(token, auth.Any|auth.OwnRows, "") } // A token's rights never change.
		return h.holdingJSON(w, r.WithContext(alter.WithAuthorizer(r.Context(), authorize)), rt.serve)
	}
	return rt.serve(w, r)
}

func (h *handler) noRoute(w http.ResponseWriter, r *http.Request, methods map[string]route) error {
	if first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/"); first == "v1" || first == "iceberg" {
		if err := h.Auth.Authorize(bearer(r), auth.Read, ""); err != nil {
			return err
		}
	}
	if len(methods) == 0 {
		return fmt.Errorf("%w: /openapi.json lists the paths", errNoRoute)
	}
	allowed := strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
	w.Header().Set("Allow", allowed)
	return fmt.Errorf("%w: use %s", errMethod, allowed)
}

// bearer returns the request's token, or nothing.
func bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return iceberg.WithoutPin(strings.TrimLeft(token, " "))
}

// tokenName returns what the history calls the sender of a request. It fails if the token has been revoked.
func (h *handler) tokenName(r *http.Request) (string, error) {
	id, err := h.Auth.Identify(bearer(r))
	return id.TokenName(), err
}

// clientOf returns who is charged for what a request holds.
func clientOf(r *http.Request) limit.Client {
	return limit.Client{Token: bearer(r), Table: r.PathValue("table")}
}

// tableName returns the table in the request's path.
func tableName(r *http.Request) (string, error) {
	name := r.PathValue("table")
	return name, table.CheckName(name)
}
