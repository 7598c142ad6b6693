package dashboard

import (
	"context"
	"encoding/json"
	"log/slog"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// Recorder keeps a history without a page. Every MDS member runs one, and fills its gaps from the leader's,
// so the next leader also has the time before a failover.
type Recorder struct {
	sampler *sampler
	logger  *slog.Logger
}

// NewRecorder continues the history at historyPath. It replaces an unreadable one, which must not keep a server from starting.
func NewRecorder(operator *admin.Client, historyPath string, logger *slog.Logger) *Recorder {
	loaded, err := loadHistory(historyPath)
	if err != nil {
		logger.Warn("the dashboard's history starts again", "error", err)
		loaded = newHistory()
	}
	return &Recorder{&sampler{cluster: operator, getUsage: operator.GetUserLoads, isMember: true, historyPath: historyPath, history: loaded}, logger}
}

// Run polls the cluster until ctx ends. It writes nothing for a member that fails at its start.
func (r *Recorder) Run(ctx context.Context) {
	if !contexttime.Sleep(ctx, sampleInterval) {
		return
	}
	if err := r.sampler.run(ctx); err != nil {
		r.logger.Warn("the dashboard's history is incomplete", "error", err)
	}
}

// EncodeHistory returns the reply of admin.Backend.GetHistory.
func (r *Recorder) EncodeHistory() (json.RawMessage, error) { return r.sampler.encodeHistory() }
