// Reacts to merchants' fences through `pawl proxy`, without polling.
//
// Start `pawl dev` and `pawl proxy`. Then, in a module that requires github.com/redis/go-redis/v9:
//
//	go run watch_fences.go [HOST:PORT]
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"time"

	"github.com/redis/go-redis/v9"
)

const timeout = time.Second

// The refusals that end when the cluster is well again.
var passing = regexp.MustCompile("^(TRYAGAIN|CLUSTERDOWN|LOADING|LOST)")

func main() {
	address := "127.0.0.1:6379"
	if len(os.Args) > 1 {
		address = os.Args[1]
	}
	// Only this timer can find out that the proxy itself has stopped answering.
	pawl := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: timeout + 2*time.Second})
	// The cursor 0 differs from everything, so the first reply has each fence as it is now.
	cursors := map[string]string{"m:{acme}:fence": "0", "m:{globex}:fence": "0"}
	for {
		command := []any{"PAWL.WATCH", timeout.Milliseconds()}
		for key, cursor := range cursors {
			command = append(command, key, cursor)
		}
		changes, err := pawl.Do(context.Background(), command...).Slice()
		var refusal redis.Error
		if errors.As(err, &refusal) && !passing.MatchString(refusal.Error()) {
			log.Fatal(err)
		} else if err != nil {
			// The cursors are still good, so the next reply has whatever changes meanwhile.
			log.Println("the fences are unknown for now:", err)
			time.Sleep(100 * time.Millisecond)
		}
		for _, item := range changes {
			change := item.([]any)
			key, value := change[0].(string), change[3]
			cursors[key] = change[1].(string)
			if value == nil {
				value = "not set"
			}
			fmt.Println(key, "is", value)
		}
	}
}
