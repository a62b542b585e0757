// Rotates a merchant's signing key through `pawl proxy`, then reads the merchant as a service would.
//
// Start `pawl dev` and `pawl proxy`. Then, in a module that requires github.com/redis/go-redis/v9:
//
//	go run rotate_key.go [HOST:PORT]
//
// The proxy logs in to the cluster, so this program needs no TLS and no password.
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const patience = 15 * time.Second

// One hash, so that its fields are read and changed together.
const merchant = "m:acme"

func main() {
	address := "127.0.0.1:6379"
	if len(os.Args) > 1 {
		address = os.Args[1]
	}
	// Left to itself the library re-sends after a broken connection, which is unsafe for a SET.
	pawl := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, Protocol: 3})
	defer pawl.Close()

	if err := run(context.Background(), pawl); err != nil {
		// Fail the payment: never use a remembered key.
		log.Fatal(err)
	}
}

func run(ctx context.Context, pawl *redis.Client) error {
	if _, err := rotate(ctx, pawl); err != nil {
		return err
	}
	version, err := rotate(ctx, pawl)
	if err != nil {
		return err
	}

	// A rival controller had read the same version, and offers its own key.
	inForce, err := advance(ctx, pawl, version, map[any]any{"key": "the rival's"})
	if err != nil {
		return err
	}
	if !inForce {
		fmt.Printf("version %d has one winner\n", version)
	}

	values, err := persist(ctx, pawl, "HMGET", merchant, "key", "fence").Slice()
	if err != nil {
		return err
	}
	fmt.Println("merchant acme:", values[0], values[1])
	return nil
}

// rotate replaces the key and its fence, and keeps the other fields. Any number of controllers may do this at once.
func rotate(ctx context.Context, pawl *redis.Client) (int64, error) {
	for {
		old, err := persist(ctx, pawl, "PAWL.HGETALL", merchant).Slice()
		if err != nil {
			return 0, err
		}
		version, fields := old[0].(int64)+1, old[1].(map[any]any)
		// Each try has a new key. One whose reply was lost may have been in force, and retired since.
		fields["key"], fields["fence"] = "key-"+rand.Text(), fmt.Sprintf("fence-%d", version)
		inForce, err := advance(ctx, pawl, version, fields)
		if err != nil {
			return 0, err
		}
		if inForce {
			fmt.Printf("rotated to version %d: %s\n", version, fields["key"])
			return version, nil
		}
	}
}

// advance returns true if these fields are now in force, and false if another writer has this version or a higher one.
func advance(ctx context.Context, pawl *redis.Client, version int64, fields map[any]any) (bool, error) {
	command := []any{"PAWL.HSET", merchant, version}
	for name, value := range fields {
		command = append(command, name, value)
	}
	err := persist(ctx, pawl, command...).Err()
	if redis.HasErrorPrefix(err, "STALE") {
		return false, nil
	}
	return err == nil, err
}

// persist sends a read or a versioned write until it is answered. Never use it for a plain SET.
// If it gives up on a write, an earlier attempt may yet take effect, whatever the last error says.
func persist(ctx context.Context, pawl *redis.Client, command ...any) *redis.Cmd {
	deadline := time.Now().Add(patience)
	for {
		reply := pawl.Do(ctx, command...)
		if reply.Err() == nil || !isPassing(reply.Err()) || time.Now().After(deadline) || ctx.Err() != nil {
			return reply
		}
		// After a reset or a salvage, each of the pool's connections gives this refusal once.
		if !strings.Contains(reply.Err().Error(), "connect again") {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func isPassing(err error) bool {
	var answer redis.Error
	if !errors.As(err, &answer) {
		// No answer, so a write may or may not take effect. PAWL.HSET is safe to repeat.
		return true
	}
	// UNCERTAIN is the same doubt, and after TRYAGAIN nothing was written. STALE, NOPERM and ERR
	// would only be given again, and CLUSTERDOWN, LOST and OOM need the operator.
	return redis.HasErrorPrefix(err, "UNCERTAIN") || redis.HasErrorPrefix(err, "TRYAGAIN")
}
