// Drives node-redis, with the settings of docs/clients.md.

import { setTimeout } from "node:timers/promises";
import { createClient, createCluster } from "redis";
import { ca, login, nodes, serve, target } from "./serve.mjs";

const socket = {
  ...(ca && { tls: true, ca }),
  connectTimeout: 1000,
  socketTimeout: 3000,
  reconnectStrategy: 100,
};
const options = { ...login, disableOfflineQueue: true, pingInterval: 1000 };

// A cluster's connect() waits for every node of its first map, even for one that has just died.
async function connect() {
  const client = target.cluster
    ? createCluster({
        rootNodes: nodes.map((node) => ({ socket: node })),
        defaults: { ...options, socket },
        topologyRefreshOnReconnectionAttemptStrategy: 100,
      })
    : createClient({ ...options, socket: { ...nodes[0], ...socket } });
  client.on("error", (error) => console.error(error.message));
  const deadline = setTimeout(5000, "late", { ref: false });
  const connected = client.connect().catch(() => setTimeout(100, "late"));
  if ((await Promise.race([connected, deadline])) !== "late") return client;
  client.destroy();
  return connect();
}
let connecting = connect();

// Its own timeout does not fire while commands keep leaving.
await serve(async (command) => {
  const client = await connecting;
  const sent = target.cluster
    ? client.sendCommand(command[1], false, command)
    : client.sendCommand(command);
  const [late, deadline] = [Symbol(), new AbortController()];
  const timer = setTimeout(3000, late, { signal: deadline.signal });
  const reply = await Promise.race([sent, timer]).finally(() => deadline.abort());
  if (reply !== late) return reply;
  client.destroy();
  connecting = connect();
  throw new Error("the deadline has passed");
});
