// Writes and then reads three keys through ioredis's cluster client, without waiting in between.

import { Cluster } from "ioredis";

const [port, ...keys] = process.argv.slice(2);
const client = new Cluster([{ host: "127.0.0.1", port }]);
client.on("error", (error) => console.error(error.message));
await client.get(keys[0]);
console.log("connected");
await new Promise((resolve) => process.stdin.once("data", resolve));

const pair = (key) => Promise.all([client.set(key, "new"), client.get(key)].map((it) => it.catch(() => "error")));
console.log(JSON.stringify(await Promise.all(keys.map(pair))));
process.exit(0);
