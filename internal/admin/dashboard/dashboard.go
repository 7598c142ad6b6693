// Package dashboard serves a read-only web page about a cluster. It runs outside
// the metadata server (MDS) and polls the operator API, so its plots continue
// through an MDS restart. It takes the time in which it did not run from a Recorder in the MDS.
package dashboard

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the embedded assets, and makes the browser
// refuse every assignment of a string as HTML, so a file name can only be text.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Cluster is the part of the operator API that the dashboard uses.
type Cluster interface {
	GetDiagnosticStatus(ctx context.Context) (admin.Status, error)
	GetActivity(ctx context.Context) (admin.Activity, error)
	GetUsage(ctx context.Context) (admin.Usage, error)
	GetHistory(ctx context.Context) (json.RawMessage, error)
	ExplainFile(ctx context.Context, path string) (admin.Explanation, error)
}

// Handler serves the page, which holds no data, to anyone, and the data only to
// a request with the token. The token travels in a header and never in a cookie,
// so a browser adds it to no request of another origin or port.
type Handler struct {
	mux     http.ServeMux
	token   string
	cluster Cluster
	sampler *sampler
}

// New returns a Handler with a new token, which continues the history in the file at historyPath.
func New(cluster Cluster, historyPath string) (*Handler, error) {
	loaded, err := loadHistory(historyPath)
	if err != nil {
		return nil, err
	}
	h := &Handler{token: rand.Text(), cluster: cluster, sampler: &sampler{
		cluster: cluster, getUsage: cluster.GetUsage, historyPath: historyPath, history: loaded,
	}}
	h.mux.Handle("GET /assets/", http.FileServerFS(assets))
	h.mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, assets, "assets/index.html")
	})
	h.registerCall("state", func(*http.Request) (any, error) { return h.sampler.getState(), nil })
	h.registerCall("explanation", h.explainFile)
	h.registerCall("history", h.getPeriod)
	return h, h.sampler.saveHistory()
}

// Run polls the cluster until ctx ends, and then saves the history.
func (h *Handler) Run(ctx context.Context) error { return h.sampler.run(ctx) }

// FormatURL returns the URL of the page at address. A browser never sends the fragment, which holds the token.
func (h *Handler) FormatURL(address net.Addr) string {
	return fmt.Sprintf("http://%s/#%s", address, h.token)
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	h.mux.ServeHTTP(writer, request)
}

func (h *Handler) registerCall(name string, execute func(*http.Request) (any, error)) {
	h.mux.HandleFunc("GET /api/"+name, func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+h.token)) != 1 {
			http.Error(writer, "The token is missing or wrong. Open the URL that mirrorfs dashboard printed.", http.StatusUnauthorized)
			return
		}
		reply, err := execute(request)
		switch {
		case errors.Is(err, admin.ErrNotFound) || errors.Is(err, admin.ErrBadRequest):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusBadGateway)
		default:
			writer.Header().Set("Content-Type", "application/json")
			// A write fails only if the browser has disconnected.
			_ = json.NewEncoder(writer).Encode(reply)
		}
	})
}

func (h *Handler) explainFile(request *http.Request) (any, error) {
	path, err := base64.StdEncoding.DecodeString(request.URL.Query().Get("path"))
	if err != nil {
		return nil, fmt.Errorf("%w: parameter path is not base64: %w", admin.ErrBadRequest, err)
	}
	ctx, cancel := context.WithTimeout(request.Context(), callTimeout)
	defer cancel()
	return h.cluster.ExplainFile(ctx, string(path))
}

func (h *Handler) getPeriod(request *http.Request) (any, error) {
	text := request.URL.Query().Get("span")
	span, err := time.ParseDuration(text)
	if err != nil || span <= 0 {
		return nil, fmt.Errorf("%w: parameter span is %q, expected a positive duration such as 24h", admin.ErrBadRequest, text)
	}
	endMS := time.Now().UnixMilli()
	if text := request.URL.Query().Get("end"); text != "" {
		if endMS, err = strconv.ParseInt(text, 10, 64); err != nil {
			return nil, fmt.Errorf("%w: parameter end is %q, expected Unix milliseconds", admin.ErrBadRequest, text)
		}
	}
	return h.sampler.getPeriod(endMS, span), nil
}
