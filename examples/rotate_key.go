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
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const patience = 15 * time.Second

// The braces put one merchant's registers in one shard.
const (
	key   = "m:{acme}:key-version"
	rules = "m:{acme}:fraud-rules"
	fence = "m:{acme}:fence"
)

func main() {
	address := "127.0.0.1:6379"
	if len(os.Args) > 1 {
		address = os.Args[1]
	}
	// Left to itself the library re-sends after a broken connection, which is unsafe for a SET.
	pawl := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1})
	defer pawl.Close()

	if err := run(context.Background(), pawl); err != nil {
		// Fail the payment: never use a remembered key.
		log.Fatal(err)
	}
}

func run(ctx context.Context, pawl *redis.Client) error {
	if _, err := advance(ctx, pawl, rules, 1, "rules-1"); err != nil {
		return err
	}
	if _, err := advance(ctx, pawl, fence, 1, "instant-payouts"); err != nil {
		return err
	}

	current, err := persist(ctx, pawl, "PAWL.GET", key).Slice()
	if err != nil {
		return err
	}
	retired := current[0].(int64)

	// The last of these stands for a delayed copy of the first.
	for _, version := range []int64{retired + 1, retired + 2, retired + 1} {
		inForce, err := advance(ctx, pawl, key, version, fmt.Sprintf("signing-key-%d", version))
		if err != nil {
			return err
		}
		if inForce {
			fmt.Printf("rotated to version %d\n", version)
		} else {
			fmt.Printf("version %d is retired, and stays so\n", version)
		}
	}

	// Each value is current. The three together are not a snapshot.
	values, err := persist(ctx, pawl, "MGET", key, rules, fence).Slice()
	if err != nil {
		return err
	}
	fmt.Println("merchant acme:", values[0], values[1], values[2])
	return nil
}

// advance returns true if this version is now in force, and false if another writer got further.
func advance(ctx context.Context, pawl *redis.Client, key string, version int64, value string) (bool, error) {
	err := persist(ctx, pawl, "PAWL.SET", key, version, value).Err()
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
		// No answer, so a write may or may not take effect. PAWL.SET is safe to repeat.
		return true
	}
	// UNCERTAIN is the same doubt, and after TRYAGAIN nothing was written. STALE, NOPERM and ERR
	// would only be given again, and CLUSTERDOWN, LOST and OOM need the operator.
	return redis.HasErrorPrefix(err, "UNCERTAIN") || redis.HasErrorPrefix(err, "TRYAGAIN")
}
