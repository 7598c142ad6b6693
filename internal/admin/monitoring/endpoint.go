// Package monitoring serves the Prometheus metrics and the health checks of one
// process. It authenticates nothing, so no metric or message may hold a file name.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	// collectTimeout limits how long the components may wait in one request.
	collectTimeout = 3 * time.Second
	maxScrapeCount = 8
)

// Component is a server in this process. It must be comparable.
type Component interface {
	// CheckReadiness returns the reason why the component cannot serve, or nil.
	CheckReadiness(ctx context.Context) error
	// WriteMetrics writes the current values.
	WriteMetrics(ctx context.Context, writer Writer)
}

// Endpoint serves /metrics, /healthz and /readyz. It is safe for concurrent use.
type Endpoint struct {
	mux        http.ServeMux
	mutex      sync.Mutex
	components []Component
}

// NewEndpoint returns an Endpoint without components, which is not ready.
func NewEndpoint() *Endpoint {
	e := &Endpoint{}
	registry := prometheus.NewRegistry()
	// The scheduler's metrics show a lack of CPU and the pauses of the garbage collector.
	runtimeCollector := collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectors.MetricsScheduler))
	registry.MustRegister(collector{e}, runtimeCollector, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	e.mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapeCount}))
	e.mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	e.mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if err := e.checkReadiness(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	return e
}

// Register adds component until unregister is called. A nil Endpoint ignores it.
func (e *Endpoint) Register(component Component) (unregister func()) {
	if e == nil {
		return func() {}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.components = append(e.components, component)
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.components = slices.DeleteFunc(e.components, func(other Component) bool { return other == component })
	}
}

// ServeHTTP implements http.Handler.
func (e *Endpoint) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	e.mux.ServeHTTP(writer, request)
}

func (e *Endpoint) listComponents() []Component {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Clone(e.components)
}

func (e *Endpoint) checkReadiness(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	components := e.listComponents()
	if len(components) == 0 {
		return errors.New("the server is starting or stopping")
	}
	for _, component := range components {
		err = errors.Join(err, component.CheckReadiness(ctx))
	}
	return err
}

// collector is unchecked in Prometheus's terms, because its metrics depend on the server's role.
type collector struct{ endpoint *Endpoint }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	for _, component := range c.endpoint.listComponents() {
		component.WriteMetrics(ctx, Writer{output: output})
	}
}
