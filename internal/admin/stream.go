package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// A stream is the reply of a call whose result has no limit of size or time. It is a sequence of streamMessage.

// keepaliveInterval lets a client tell a slow stream from a stopped server within attemptTimeout.
const keepaliveInterval = time.Second

// streamMessage has an item, or the final status, or nothing.
type streamMessage[Item any] struct {
	Item *Item `json:"item,omitzero"`
	// Status is an HTTP status.
	Status  int    `json:"status,omitzero"`
	Message string `json:"error,omitzero"`
}

// registerStream is registerCall for a stream. execute must not change an item after it has sent it.
func registerStream[Request, Item any](mux *http.ServeMux, path string, execute func(ctx context.Context, parameters Request, send func(*Item) error) error) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		var parameters Request
		if !decodeParameters(writer, httpRequest, &parameters) {
			return
		}
		ctx := httpRequest.Context()
		messages := make(chan streamMessage[Item], 256)
		go func() {
			last := streamMessage[Item]{Status: http.StatusOK}
			if err := executeStreamOnce(httpRequest, func(send func(*Item) error) error { return execute(ctx, parameters, send) }, func(item *Item) error {
				messages <- streamMessage[Item]{Item: item}
				return ctx.Err()
			}); err != nil {
				last.Status, last.Message = getHTTPStatus(err), err.Error()
			}
			messages <- last
		}()
		writeStream(writer, messages)
	})
}

// executeStreamOnce is executeOnce for a stream. The result of a changing call is the list of its items.
func executeStreamOnce[Item any](httpRequest *http.Request, execute func(send func(*Item) error) error, send func(*Item) error) error {
	if httpRequest.Header.Get(ticketHeader) == "" {
		return execute(send)
	}
	isExecuted := false
	items, err := executeOnce(httpRequest, func() (items []*Item, err error) {
		isExecuted = true
		err = execute(func(item *Item) error {
			items = append(items, item)
			return send(item)
		})
		return items, err
	})
	for index := 0; !isExecuted && index < len(items); index++ {
		if err := send(items[index]); err != nil {
			return err
		}
	}
	return err
}

// writeStream ignores write errors. They mean that the caller has disconnected, which ends the context of the call.
func writeStream[Item any](writer http.ResponseWriter, messages <-chan streamMessage[Item]) {
	encoder, keepalives := json.NewEncoder(writer), time.Tick(keepaliveInterval)
	for {
		select {
		case message := <-messages:
			if _ = encoder.Encode(message); message.Status != 0 {
				return
			}
		case <-keepalives:
			_ = encoder.Encode(streamMessage[Item]{})
			_ = http.NewResponseController(writer).Flush()
		}
	}
}

// callStream is Client.call for a stream. It repeats the call only before the first item.
func callStream[Item any](ctx context.Context, c *Client, path string, parameters any, visit func(*Item) error) error {
	body, err := json.Marshal(parameters)
	if err != nil {
		return fmt.Errorf("encode the body of %s: %w", path, err)
	}
	var finalErr error
	err = c.callPath(ctx, path, func(ctx context.Context, address string) error {
		hasItems := false
		err := readStream(ctx, c, address, path, body, func(item *Item) error {
			hasItems = true
			return visit(item)
		})
		if hasItems {
			finalErr, err = err, nil
		}
		return err
	})
	return errors.Join(err, finalErr)
}

func readStream[Item any](ctx context.Context, c *Client, address, path string, body []byte, visit func(*Item) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stallTimer := time.AfterFunc(attemptTimeout, func() { cancel(fmt.Errorf("no data for %v", attemptTimeout)) })
	defer stallTimer.Stop()
	response, err := sendRequest(ctx, &http.Client{Transport: c.httpClient.Transport}, address, path, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; stallTimer.Reset(attemptTimeout) {
		var message streamMessage[Item]
		if err := decoder.Decode(&message); err != nil {
			return classifyTransportError(address, err)
		}
		stallTimer.Stop()
		switch {
		case message.Status == http.StatusOK:
			return nil
		case message.Status != 0:
			return &remoteError{message: message.Message, cause: causeByHTTPStatus[message.Status]}
		case message.Item != nil:
			if err := visit(message.Item); err != nil {
				return err
			}
		}
	}
}
