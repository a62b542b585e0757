// Prints each version and value of a register. Usage: redigo_watch HOST:PORT KEY
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/gomodule/redigo/redis"
)

func must[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func main() {
	pawl, key, cursor := must(redis.Dial("tcp", os.Args[1])), os.Args[2], "0"
	for {
		for _, change := range must(redis.Values(pawl.Do("PAWL.WATCH", 50, key, cursor))) {
			version, value := 0, "nil"
			must(redis.Scan(change.([]any), &key, &cursor, &version, &value))
			fmt.Println(version, value)
		}
	}
}
