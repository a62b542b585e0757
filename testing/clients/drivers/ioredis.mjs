// Drives ioredis, or its fork iovalkey, with the settings of docs/clients.md.

import { ca, login, nodes, serve, target } from "./serve.mjs";

const { Cluster, Redis } = await import(target.library);
const redisOptions = {
  ...login,
  ...(ca && { tls: { ca } }),
  maxRetriesPerRequest: 0,
  connectTimeout: 1000,
  socketTimeout: 3000,
};
const client = target.cluster
  ? new Cluster(nodes, { redisOptions, enableOfflineQueue: false, retryDelayOnFailover: 0 })
  : new Redis({ ...nodes[0], ...redisOptions, enableOfflineQueue: false });
client.on("-node", () => client.refreshSlotsCache());
client.on("error", (error) => console.error(error.message));
await new Promise((resolve) => client.once("ready", resolve));

await serve(([name, ...args]) => client.call(name.toLowerCase(), ...args));
