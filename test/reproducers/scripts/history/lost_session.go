//go:build ignore

// Checks requests that a client repeats after the MDS has lost its session.
// Usage: lost_session CLUSTER_DIRECTORY MDS_ADDRESS create|report|grant
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/client"
)

var (
	isControl = os.Getenv("CONTROL") == "1"
	// These switches apply to the first client: dropsReplies and delaysRequests to the MDS, and resetAddress to one data server.
	dropsReplies, delaysRequests atomic.Bool
	resetAddress                 atomic.Value
	// remainingWriteCount is the number of writes to the MDS after which the first client's requests are lost.
	remainingWriteCount atomic.Int64
)

type faultyConnection struct {
	net.Conn
	address string
}

func (c faultyConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || c.address != os.Args[2] || !dropsReplies.Load() {
			return count, err
		}
	}
}

func (c faultyConnection) Write(data []byte) (int, error) {
	if c.address == resetAddress.Load() {
		return 0, syscall.ECONNRESET
	}
	for c.address == os.Args[2] && delaysRequests.Load() {
		time.Sleep(time.Millisecond)
	}
	if c.address == os.Args[2] && remainingWriteCount.Add(-1) < 0 {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal("setup failed: ", err)
	}
	return value
}

func runCommand(arguments ...string) []byte {
	return requireValue(exec.Command("mirrorfs", append(arguments, "--cluster", os.Args[1])...).Output())
}

func checkCreate(ctx context.Context, first, second *client.Client) {
	requireValue(0, second.Mkdir(ctx, "pending", 0o755))
	dropsReplies.Store(!isControl)
	result := make(chan error, 1)
	go func() {
		_, err := first.OpenFile(ctx, "pending/claim", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		result <- err
	}()
	for _, err := second.Stat(ctx, "pending/claim"); err != nil; _, err = second.Stat(ctx, "pending/claim") {
	}
	requireValue(0, second.Rename(ctx, "pending", "running"))
	runCommand("node", "restart", "mds0")
	dropsReplies.Store(false)
	if err := <-result; err != nil {
		requireValue(second.Stat(ctx, "running/claim"))
		log.Fatalf("the exclusive create failed with %q, although it created its file", err)
	}
	fmt.Println("the exclusive create succeeded")
}

type explanation struct {
	Mirrors []struct {
		Name string `json:"server_name"`
	}
}

type status struct {
	UnreclaimedCount int `json:"unreclaimed_intent_count"`
	DataServers      []struct {
		Name    string
		Address string `json:"nfs_address"`
	} `json:"data_servers"`
}

func decodeOutput[T any](arguments ...string) (value T) {
	requireValue(0, json.Unmarshal(runCommand(append(arguments, "--json")...), &value))
	return value
}

func checkReport(ctx context.Context, first, second *client.Client) {
	file := requireValue(first.Create(ctx, "output"))
	requireValue(file.Write([]byte("first")))
	requireValue(0, file.Sync())
	mirrors := decodeOutput[explanation]("explain", "/output").Mirrors
	for _, server := range decodeOutput[status]("status").DataServers {
		if server.Name == mirrors[0].Name {
			resetAddress.Store(server.Address)
		}
	}
	delaysRequests.Store(true)
	requireValue(file.Write([]byte("unsaved")))
	go file.Sync()
	time.Sleep(300 * time.Millisecond)
	// Another client takes the file, after the mirror set has changed.
	runCommand("move-mirror", "/output", mirrors[1].Name)
	runCommand("wait", "--timeout=60s")
	other := requireValue(second.OpenFile(ctx, "output", os.O_WRONLY, 0))
	requireValue(other.Write([]byte("second")))
	requireValue(0, other.Sync())
	if !isControl {
		runCommand("node", "restart", "mds0")
		requireValue(second.Stat(ctx, "output"))
	}
	resetAddress.Store("")
	delaysRequests.Store(false)
	time.Sleep(3 * time.Second)
	fmt.Printf("%s", runCommand("explain", "/output"))
}

// checkGrant crashes the MDS a second time at each step of the first client's recovery.
func checkGrant(ctx context.Context, first, second *client.Client) {
	for writeCount := range int64(7) {
		name := fmt.Sprint("output", writeCount)
		dropsReplies.Store(true)
		result := make(chan *client.File, 1)
		go func() { result <- requireValue(first.Create(ctx, name)) }()
		for _, err := second.Stat(ctx, name); err != nil; _, err = second.Stat(ctx, name) {
		}
		runCommand("node", "kill", "mds0")
		dropsReplies.Store(false)
		if !isControl {
			remainingWriteCount.Store(writeCount)
			runCommand("node", "start", "mds0")
			time.Sleep(time.Second)
			runCommand("node", "kill", "mds0")
			remainingWriteCount.Store(math.MaxInt64)
		}
		runCommand("node", "start", "mds0")
		requireValue(0, (<-result).Close())
		if count := decodeOutput[status]("status").UnreclaimedCount; count > 0 {
			log.Fatalf("%d file whose OPEN reply was lost is repaired for a missing reclaim; the second crash followed %d requests", count, writeCount)
		}
	}
	fmt.Println("no file was repaired")
}

func main() {
	log.SetFlags(0)
	remainingWriteCount.Store(math.MaxInt64)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	first := requireValue(client.Dial(ctx, os.Args[2:3], client.Options{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return faultyConnection{connection, address}, nil
		}}))
	second := requireValue(client.Dial(ctx, os.Args[2:3], client.Options{}))
	map[string]func(context.Context, *client.Client, *client.Client){"create": checkCreate, "report": checkReport, "grant": checkGrant}[os.Args[3]](ctx, first, second)
}
