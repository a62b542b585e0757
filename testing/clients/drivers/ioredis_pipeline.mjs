// Writes and then reads three keys through the cluster client of ioredis or a fork, without waiting for the write.
// Each read follows its write by `pause` milliseconds.

import { setTimeout } from "node:timers/promises";

const [library, options, port, pause, ...keys] = process.argv.slice(2);
const { Cluster } = await import(library);
const client = new Cluster([{ host: "127.0.0.1", port }], { redisOptions: JSON.parse(options) });
client.on("error", (error) => console.error(error.message));
await client.get(keys[0]);
console.log("connected");
await new Promise((resolve) => process.stdin.once("data", resolve));

const read = (key) => (pause > 0 ? setTimeout(Number(pause)).then(() => client.get(key)) : client.get(key));
const pair = (key) => Promise.all([client.set(key, "new"), read(key)].map((it) => it.catch((error) => error.message)));
console.log(JSON.stringify(await Promise.all(keys.map(pair))));
process.exit(0);
