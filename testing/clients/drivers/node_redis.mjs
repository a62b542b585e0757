// Drives node-redis, with the settings of docs/clients.md.

import { createClient, createCluster } from "redis";
import { ca, login, nodes, serve, target } from "./serve.mjs";

const socket = {
  ...(ca && { tls: true, ca }),
  connectTimeout: 1000,
  socketTimeout: 3000,
  reconnectStrategy: 100,
};
const options = { ...login, pingInterval: 1000 };
const client = target.cluster
  ? createCluster({
      rootNodes: nodes.map((node) => ({ socket: node })),
      defaults: { ...options, socket },
      topologyRefreshOnReconnectionAttemptStrategy: 100,
    })
  : createClient({ ...options, socket: { ...nodes[0], ...socket } });
client.on("error", (error) => console.error(error.message));
await client.connect();

await serve((command) =>
  target.cluster ? client.sendCommand(command[1], false, command) : client.sendCommand(command),
);
