"""After a transaction has been refused, the next commands of a go-redis client must get their own replies.

go-redis's plain client reads no further once MULTI is refused, and keeps the connection if nothing more has come yet.
If that refusal travelled alone, ahead of a long first command's, the other refusals would be taken
for the replies of later commands, and a GET would be given the value of another key.

With $GO_REDIS, a GOPATH that has go-redis 9, this builds a program with $GO and runs it. Without, a few lines here
read replies by the same rules. `--node` goes straight to a node. The control sends a plain pipeline, with no MULTI.
"""

import os
import select
import socket
import subprocess
import time

from rig import CONTROL, Client, Error, flag, ip, main, say, sh, until

KEYS = [f"merchant-{it}" for it in range(8)]
PROGRAM = """
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"

	"github.com/redis/go-redis/v9"
)

func main() {
	options := &redis.Options{Addr: os.Args[1], MaxRetries: -1}
	if folder := os.Args[2]; folder != "" {
		pem, _ := os.ReadFile(folder + "/ca.pem")
		password, _ := os.ReadFile(folder + "/writer.password")
		options.Username, options.Password = "writer", strings.TrimSpace(string(password))
		options.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		options.TLSConfig.RootCAs.AppendCertsFromPEM(pem)
	}
	ctx, pawl, old := context.Background(), redis.NewClient(options), []string{}
	for index := 0; index < 1000; index++ {
		old = append(old, fmt.Sprintf("%0200d", index))
	}
	batch, rounds := pawl.TxPipelined, 500
	if os.Args[3] == "control" {
		batch, rounds = pawl.Pipelined, 20
	}
	for round := 0; round < rounds; round++ {
		batch(ctx, func(it redis.Pipeliner) error { return it.Del(ctx, old...).Err() })
		reads, _ := pawl.Pipelined(ctx, func(it redis.Pipeliner) error {
			for _, key := range os.Args[4:] {
				it.Get(ctx, key)
			}
			return nil
		})
		for index, read := range reads {
			if value, err := read.(*redis.StringCmd).Result(); err == nil {
				fmt.Println(os.Args[4+index], value)
			}
		}
	}
}
"""


def with_go_redis(rig, address):
    (source := rig.root / "program").mkdir()
    (source / "main.go").write_text(PROGRAM)
    settings = {"GO111MODULE": "off", "GOPATH": os.environ["GO_REDIS"], "CGO_ENABLED": "0", "GOCACHE": str(rig.root / "cache")}
    subprocess.run([os.environ.get("GO", "go"), "build", "-o", "program"], cwd=source, env={**settings, **os.environ}, check=True)
    folder = rig.dir / "clients" if flag("node") else ""
    return [it.split() for it in sh(source / "program", address, folder, "control" if CONTROL else "", *KEYS).splitlines()]


def with_its_rules(rig):
    client = rig.client(0) if flag("node") else Client(socket.create_connection(("127.0.0.1", 6379), 4))
    delete = ["DEL", *(f"{it:0200}" for it in range(1000))]
    commands = [delete] if CONTROL else [["MULTI"], delete, ["EXEC"]]
    request = b"".join(Client.pack(*it) for it in commands)
    # Its buffer holds 32 KB, and is sent when it is full.
    client.sock.sendall(request[: 32 << 10])
    time.sleep(0.3)
    first = client.reply() if select.select([client.sock], [], [], 0)[0] and not CONTROL else None
    client.sock.sendall(request[32 << 10 :])
    if not isinstance(first, Error):
        first, *_ = [first or client.reply(), *(client.reply() for _ in commands[1:])]
    say("the first reply:", first)
    replies = client.many([["GET", it] for it in KEYS])
    return [(key, value) for key, value in zip(KEYS, replies, strict=True) if not isinstance(value, Error)]


def scenario(rig):
    rig.form(shards=4)
    for key in KEYS:
        rig.put(0, key, 1, f"key-of-{key}")
    rig.begin("proxy", "--listen", "127.0.0.1:6379")
    assert until(lambda: "joined the cluster" in rig.log("proxy"), 10), rig.log("proxy")
    address = f"{ip(0)}:7000" if flag("node") else "127.0.0.1:6379"
    reads = with_go_redis(rig, address) if "GO_REDIS" in os.environ else with_its_rules(rig)
    assert reads, "nothing was read"
    wrong = [(key, value) for key, value in reads if value != f"key-of-{key}"]
    say(f"{len(wrong)} of {len(reads)} values were those of another key", *(f"GET {key}: {value};" for key, value in wrong[:3]))
    return bool(wrong)


main(scenario, 110)
