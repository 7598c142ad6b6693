//go:build ignore

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
	return value
}

// checkCanceledLock returns false if the lock call completed despite its canceled context.
func checkCanceledLock(local, remote *client.Client, name string, closesHolder, awaitsUndo bool) bool {
	ctx := context.Background()
	canceledCtx, cancel := context.WithCancel(ctx)
	cancel()
	holder, second := requireValue(local.Create(ctx, name)), requireValue(local.Create(ctx, name))
	third, competitor := requireValue(local.Create(ctx, name)), requireValue(remote.Create(ctx, name))
	// The next request for the file follows the end of the canceled one.
	awaitUndo := func() { requireValue(0, third.Unlock(ctx, client.Lock{Owner: 2})) }

	requireValue(0, holder.Lock(ctx, client.Lock{Owner: 1, Type: client.ReadLock, Offset: 10, Length: 10}))
	if err := second.Lock(canceledCtx, client.Lock{Owner: 1, Type: client.WriteLock}); !errors.Is(err, context.Canceled) {
		return requireValue(false, err)
	}
	if awaitsUndo {
		awaitUndo()
	}
	closed, expected := second, client.Lock{Type: client.ReadLock, Offset: 10, Length: 10}
	if closesHolder {
		closed, expected = holder, client.Lock{}
	}
	requireValue(0, closed.Close())
	awaitUndo()
	conflict, hasConflict, err := competitor.TestLock(ctx, client.Lock{Type: client.WriteLock})
	if requireValue(conflict, err) != expected || hasConflict == closesHolder {
		log.Fatalf("closesHolder=%t, awaitsUndo=%t: TestLock returned %+v, expected %+v", closesHolder, awaitsUndo, conflict, expected)
	}
	return true
}

func main() {
	log.SetFlags(0)
	local := requireValue(client.Dial(context.Background(), os.Args[1:], client.Options{}))
	remote := requireValue(client.Dial(context.Background(), os.Args[1:], client.Options{}))
	canceledCount := 0
	for attempt := 0; canceledCount < 40; attempt++ {
		if checkCanceledLock(local, remote, fmt.Sprint("records", attempt), canceledCount&2 != 0, canceledCount&1 == 0) {
			canceledCount++
		}
	}
	log.Printf("%d canceled calls left the held lock unchanged", canceledCount)
}
