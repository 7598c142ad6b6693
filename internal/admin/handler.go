package admin

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// NewHandler returns the HTTP handler of the operator API. It authenticates
// nothing: the caller must serve it behind the cluster key's mutual TLS.
func NewHandler(backend Backend) http.Handler {
	mux := http.NewServeMux()
	registerServerStates(mux, backend)
	registerCall(mux, indirectCallPath, func(ctx context.Context, call object.IndirectCall) (object.IndirectResult, error) {
		return backend.ExecuteIndirectCall(ctx, call)
	})
	registerCall(mux, confirmWritesPath, func(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
		return backend.ConfirmWrites(ctx, queries)
	})
	registerCall(mux, listVerificationsPath, func(ctx context.Context, r request) ([]object.FileID, error) {
		return backend.ListVerifications(ctx, r.File)
	})
	registerHistory(mux, backend)
	registerMemberDisks(mux, backend)
	registerCall(mux, getActivityPath, func(ctx context.Context, _ request) (Activity, error) {
		return backend.GetActivity(ctx)
	})
	registerCall(mux, getUsagePath, func(ctx context.Context, _ request) (Usage, error) {
		return backend.GetUsage(ctx)
	})
	registerCall(mux, setQuotaPath, func(ctx context.Context, r setQuotaRequest) (emptyReply, error) {
		return emptyReply{}, backend.SetQuota(ctx, string(r.Path), r.Limit)
	})
	registerCall(mux, listQuotasPath, func(ctx context.Context, _ request) ([]Quota, error) {
		return backend.ListQuotas(ctx)
	})
	registerCall(mux, explainFilePath, func(ctx context.Context, r request) (Explanation, error) {
		return backend.ExplainFile(ctx, string(r.Path))
	})
	registerCall(mux, getMirrorsPath, func(ctx context.Context, r request) (MirrorSet, error) {
		return backend.GetMirrors(ctx, r.File)
	})
	registerCall(mux, moveMirrorPath, func(ctx context.Context, r request) (emptyReply, error) {
		return emptyReply{}, backend.MoveMirror(ctx, string(r.Path), r.ServerName)
	})
	registerCall(mux, setMirrorCountPath, func(ctx context.Context, r request) (emptyReply, error) {
		return emptyReply{}, backend.SetMirrorCount(ctx, string(r.Path), r.MirrorCount)
	})
	registerCall(mux, acceptUnsavedPath, func(ctx context.Context, r request) (emptyReply, error) {
		return emptyReply{}, backend.AcceptUnsavedWrites(ctx, string(r.Path))
	})
	registerCall(mux, evictClientPath, func(ctx context.Context, r request) (emptyReply, error) {
		return emptyReply{}, backend.EvictClient(ctx, string(r.ClientName))
	})
	registerExports(mux, backend)
	registerHosts(mux, backend)
	registerMembers(mux, backend)
	registerOperations(mux, backend)
	registerSnapshots(mux, backend)
	registerSpace(mux, backend)
	registerStopChecks(mux, backend)
	registerTrash(mux, backend)
	registerAudit(mux, backend)
	return attachActors(attachTickets(mux))
}

// NewLeaderlessHandler is NewHandler for a member whose election is blocked. Each
// connection carries one call, so that the next reaches the leader if there is one by then.
func NewLeaderlessHandler(backend LeaderlessBackend) http.Handler {
	mux := http.NewServeMux()
	registerServerStates(mux, backend)
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, fmt.Errorf("%w: %s", ErrUnavailable, backend.GetWaitReason()))
	})
	handler := attachTickets(mux)
	return http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		writer.Header().Set("Connection", "close")
		handler.ServeHTTP(writer, httpRequest)
	})
}

func registerServerStates(mux *http.ServeMux, backend ServerStates) {
	registerCall(mux, announcePath, func(ctx context.Context, identity control.Identity) (emptyReply, error) {
		return emptyReply{}, backend.Announce(ctx, identity)
	})
	registerCall(mux, getStatusPath, func(ctx context.Context, _ request) (Status, error) {
		return backend.GetStatus(ctx)
	})
	registerCall(mux, setServerStatePath, func(ctx context.Context, r request) (emptyReply, error) {
		if err := r.ServerState.Validate(); err != nil {
			return emptyReply{}, err
		}
		return emptyReply{}, backend.SetServerState(ctx, r.ServerName, r.ServerState)
	})
}

func registerCall[Request, Reply any](mux *http.ServeMux, path string, execute func(context.Context, Request) (Reply, error)) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		var parameters Request
		if !decodeParameters(writer, httpRequest, &parameters) {
			return
		}
		reply, err := executeOnce(httpRequest, func() (Reply, error) { return execute(httpRequest.Context(), parameters) })
		if err != nil {
			writeError(writer, err)
			return
		}
		writeJSON(writer, http.StatusOK, reply)
	})
}

// decodeParameters answers a malformed request, and then returns false.
func decodeParameters(writer http.ResponseWriter, httpRequest *http.Request, parameters any) bool {
	err := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes)).Decode(parameters)
	if err != nil {
		writeError(writer, fmt.Errorf("decode the body of %s: %w: %w", httpRequest.URL.Path, err, ErrBadRequest))
	}
	return err == nil
}

func writeError(writer http.ResponseWriter, err error) {
	writeJSON(writer, getHTTPStatus(err), errorReply{Message: err.Error()})
}

func writeJSON(writer http.ResponseWriter, status int, reply any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	// A write fails only if the caller has disconnected.
	_ = json.NewEncoder(writer).Encode(reply)
}

// RefuseCall answers the first call on an authenticated connection with ErrUnavailable and reason.
func RefuseCall(connection io.ReadWriter, reason string) error {
	httpRequest, err := http.ReadRequest(bufio.NewReader(io.LimitReader(connection, 2*maxRequestBytes)))
	if err != nil {
		return err
	}
	// Unread input would reset the connection and discard the reply.
	if _, err := io.Copy(io.Discard, httpRequest.Body); err != nil {
		return err
	}
	body, err := json.Marshal(errorReply{Message: fmt.Sprintf("%v: %s", ErrUnavailable, reason)})
	if err != nil {
		return err
	}
	response := http.Response{
		StatusCode: http.StatusServiceUnavailable, ProtoMajor: 1, ProtoMinor: 1, Close: true,
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}
	return response.Write(connection)
}
